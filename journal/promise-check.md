# The promises, checked under faults

A model that wrote none of the product listed what the requirements and the manual promise, read the campaign against that list,
added what was missing, and ran it. [fault-tests.md](../docs/fault-tests.md) says how the record is made and judged.

## Each promise and its evidence

| Promise | Faults | What is held against it |
| --- | --- | --- |
| Saved means two durable copies and a majority of manifests | Kills at 16 stages of a save; wiped, full, failing, slow and hung disks; replaced ranks that wake | Every write, sync, rename and deletion, in order |
| A restart is one whole checkpoint, within its bound and 0.1% of its energy | Kills at 12 stages of a restore; damaged, swapped and old files; other rank counts; 30 restarts | The events, and the last checkpoint decoded. Earlier ones count only through the states that follow them |
| A block is within its bound, or exact | All, by transposes; samples by FFT and edge modes | Every 29th exchange by value, at both ends |
| No step on missing or stale data | Pauses, cuts one way and both, splits, two jobs on a store | Every exchange's digest |
| The run and its traces are within the tolerance | All; also second passes | Ten states, energies and traces against a raw run; the same bits if lossless |
| The checks on a solver leave the real state alone | Kills, a pause, a cut and SIGTERM among their exchanges, in a first start and in a restart; a full, unreadable or hung disk under the waiting state | As above. The scenario fails if the checks were over before the fault |
| A restart has exactly its checkpoint's frames | Kills in saves and repairs, wiped disks, other ranks, the archive, 30 restarts | All 200 frames. In a lossless run each is held to its bound; in a lossy run the last is, and the others to 1.1e-2 |
| They hold for every client | Kills, a pause, a cut, stops, 30 restarts | `sbx-acoustic` (`Fft`, `solve`) against an independent energy; `bench/elastic` (own FFTs, own loop) by its own measure of the last state |
| Nothing waits for a slow disk | Syncs of 2 and 10 s | The saves' and the steps' time |
| A sick machine is drained, and no healthy one | Short memory, dying ranks, a failing `--out`, hiccups | `sbx status`, and the starts' machines |
| A slow machine is replaced, and a returned one taken back, with no step lost | Slow processors, a slow link, 10% loss | The step of the stop is the step restored |

Not tried with real faults: the preload library, the other languages but for a series from Python, a series through a second pass,
and float64. The elastic solver's first start is left out of the blocks' record, since its exchanges before a restore and those of its
second `Run` all carry that start's number.

## The record had a hole

"A lossy run must have lossy blocks" was met by exact runs too. At `tolerance = 1e-5`, which is exact, 16 of 496 sampled blocks were lossy:
the checks' own rough steps. Now over a quarter must be, each start's `checked` event must allow loss, and the guard must not have tripped.

## Tests that changed since the release

| Change | Verdict |
| --- | --- |
| The pacing test's deadline went from 6 s to 20 s | As strict: with the rule that it guards taken out, it fails |
| A node started alone after the end expects 70, not 0 (two tests) | The promise changed, and the new one is the safer |
| A repeating failure is expected on machine2 | The same three starts; the third follows a drain |
| `in_touch` accepts a drained node | Only a wait. Exit codes and machine counts are still checked |
| A second `Run` on a launcher's store | Two tests: it gets its own store, or is refused. Neither lets it resume the first |
| The schedules `ailing` and `stale_roll_call`, slow disks and series in the simulations | Additions. The older schedules draw as before |
| Three unreleased scenarios on disks were dropped for similar ones | **Less strict.** Lost were the steps' time beside a slow disk, a dead disk and partner with no spare, and "no healthy machine went silent". All three are back |

## What the first run found

Seed 4127 on eceaa05: 420 of 423 scenarios passed. There was no wrong answer, and two faults that cost a whole pass.

- **`compress = auto` took needless second passes** (`kill_one_exchanging/auto`). My first guess was scatter in the measured noise. But the level was
  1.6e-5 against 1.5e-7 to 3.5e-7 with `always`. The chooser changes the order of uses while an error is followed; pricing that step
  overwrote the arrays, and the traces' audit then listened to what was left.
- **A restart early in a second pass led to a third** (`two_passes_kill_all/500/saved`). It measured the noise again, on 4 ranks in place of 8,
  and got 3.9 times as much. The second pass aims only 30% low. That scatter, for one receiver in a shadow, is over the audit's slack of 2.

`slow_machine_is_replaced/loss/0` failed on a host with a load of 100 on 32 cores. The machine was named, but its loss had slowed the steps by
under 2 against an already slow pace, so without a spare it was kept, as the manual says. The scenario is unchanged.

`random_mix/1` with seed 911 showed a mistake in the checker. A machine was paused once a save's pieces were durable. Its successors went on without it
and deleted those pieces; it woke, and put the manifest in its own store, which nobody had taken over. No protocol can prevent that call, the
save was never reported, and a restart passes such a manifest over. The checker demanded the pieces at that moment. It now excuses only a replaced
start's own manifest, short of a majority, whose pieces had all been durable.

`membership_schedules 12848 1` ends the job with 70, as the manual says of a rank that fails on three machines in turn. No answer is lost.

## The last run

On 34d52bb, with both faults mended, on 32 shared cores at a load of 90 to 146. The seeds are those that had failed.

| Command | Passed | Saves | Restores | Exchanges | Lossy blocks by value | Worst state error |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 4127`, all | 486 of 486 | 14,164 | 847 | 1,937,315 | 555,317 | 8.9e-4 |
| `--seed 911 --laplacian fft`, a sample | 53 of 53 | 1,626 | 143 | 183,624 | 59,228 | 8.3e-4 |
| `--seed 911 --laplacian edges`, the same sample | 53 of 53 | 1,290 | 143 | 134,628 | 36,373 | 8.3e-4 |

Nothing was done about `slow_machine_is_replaced/loss/0`, so its pass is no fix: it depends on the host's load. Nor was the scatter in the
traces' measured noise reduced; a second pass only keeps its first figure.

## After 0.2: the verdict, starts and holders

Another model that wrote none of the product listed the new promises. The campaign had none of them, and grew from 486 scenarios to 647.

| Promise | Faults | What is held against it |
| --- | --- | --- |
| No result is final before the verdict, and the verdict survives a kill | Kills, a pause, a cut and a stop, 12 saves into a coda or a twin; a kill every 3 saves | The tier is the same, no real step is taken again, and no summary comes first. A verdict that began anew at each kill would never end |
| A failed verdict leads to an exact pass | The same six faults, at its first save and at step 300 | All 20 states have the raw run's bits, and nothing of the first pass is kept |
| The sweep touches nothing real | The same six, while step 601 is swept | As for any run |
| A held loop's frames join its checkpoint | The samples of `clients`, in C and Fortran | Every state that was appended or written between two steps |
| A saved frame stays saved | Both holders away; an idle node with the only good copy; damage that a read meets | Every frame, two good copies of each piece, and 64 with no summary while any is missing |
| A start that sticks is restarted | Faults before `MPI_Init` and before the `Run`; a cut pair; stopped ranks | The job ends by itself |
| Without a solver or a fingerprint, only the launcher's own restart resumes | Four faults; the command given again under three launchers | Exact bits. The refusal keeps the checkpoint, and a fingerprint is then adopted |
| The preload library, float64, C and Fortran | The samples of `clients` | Blocks, digests, and states by an energy computed in NumPy |

Samples were run with seed 4127 while the code still changed, on 6 to 10 shared cores at a load of 40 to 110. They held 120 of the old
scenarios and all the new ones. The next section has the first whole run at one commit since 0.2.
[fault-findings.md](fault-findings.md#after-02) lists what failed: no wrong answer, and three faults of the product.

## 0.3: the whole campaign on one commit

The FFT route, the codec, the relay, the checks and the verdict had all been rewritten. A third model that wrote none of the product
read the requirements and the manual against the campaign, and ran it. It changed no test, and ran a failed scenario again only after a fix.
The host had 32 shared cores, at a load of 35 to 100. **No answer was wrong in any run.** Where a scenario stopped before its
judge, the kept events, disk calls, blocks and states were checked afterwards.

### The runs, in order

| Commit | Seed | Scenarios | Passed | Failed |
| --- | --- | --- | --- | --- |
| f80dc19 | 5303 | 123, chosen for what had changed | 117 | 6: faults 1 and 2 |
| 1430141 | 5303 | The 17 on codas and slow machines | 17 | |
| 1430141 | 5303 | A second sample, stopped for the next run | 61 | 1: fault 3 |
| 00dd93e | 5814 | All, stopped for a fix | 248 | 1: fault 4 |
| 924be1c | 5303 | `only_good_copy_is_idle` | 5 | 1: fault 3 |
| 924be1c | 6569 | All, stopped for a fix | 328 | 1: fault 3 |
| **5128114** | **5172** | **All 651, none skipped** | **651** | |
| 5128114 | 5303, 5814, 6569 | Those of faults 3 and 4, with the seeds that had failed | 5 | |
| 5128114 | 5172 | 226 with `--laplacian fft` | 224 | 2: fault 6 |
| 5128114 | 5172 | 226 others with `--laplacian edges` | 220 | 6: fault 5 |

The last two rows share out, by turns, the 452 scenarios that run `sbx-wave` with the Laplacian of that option.
The FFT was changed once more afterwards; the last section has the run on that commit.

### Each promise, on 5128114

| Promise | Faults tried | What the whole run held against it |
| --- | --- | --- |
| 1. Saved | Kills at each stage of a save; wiped, full, failing, slow and hung disks; replaced ranks that wake | 22,340 reports and 476,986 deletions, in the order of the disk calls; 274,008 copies read |
| 2. Restart | Kills in restores; damaged, swapped and old files; other rank counts; 30 restarts | 1,235 restores, and the last checkpoint of each `sbx-wave` run decoded. 29 checkpoints were lost, each where the scenario allows that |
| 3. Blocks | All, by transposes, FFT and edge modes, relayed and direct | 1,380,702 blocks by value, 952,150 of them lossy. None was over its bound |
| 4. Steps | Pauses, cuts one way and both, splits, two jobs on a store | 2,389,717 exchanges by digest. Another 1,021 were not finished by every rank |
| 5. The run | All, with second passes and every client | 7,705 states, the worst off by 9.2e-4 of an allowed 1e-3; traces and energies; the same bits if lossless |
| The checks leave the real state alone | Kills, a pause, a cut and a stop | 26 faults during the checks, and six in a sweep |
| No result comes before the verdict, which survives a kill | The same; a kill every three saves | 496 runs with a verdict, and 21 with faults inside it |
| A saved frame stays saved | Holders away, idle or damaged | 5,000 frames, the worst at 0.91 of its bound; two good copies of each piece at the end |
| A sick machine is replaced, and no healthy one | Processors 20 times slower, a slow link, 10% loss, short memory, hiccups | No step lost in a change of machines, and no restart after a hiccup |
| A stuck start is restarted, and a stop is saved | Faults before `MPI_Init` and the `Run`; cut pairs; signals; the wall-time limit | The exit codes, and the answer after resuming |

### What failed

**1. A coda gave up just short of its goal.** `in_the_verdict/coda/kill_one`, `pause` and `cut`, and `verdict_outlasts_kills/coda`,
ended with a twin, after 1,828 steps. So did four runs with no fault. With 3% more damping the coda held, in 911 steps. I held the
test wrong for sitting on that edge. The product was changed instead, since a user there also pays for both: a coda may now take as
many steps as the twin (b37f244). I did not find which change had moved the edge.

**2. A machine that lost 10% of its packets was kept.** In `slow_machine_is_replaced/loss/1` it was never named. By the code, the first
2 s set the healthy pace, and the fault had begun within them. The first 8 steps now set it (1430141). In `loss/0`, which has no spare, the
machine was named, but the steps seemed slowed by under 2. Both have passed since. They still depend on the host's pace, because a job
with under 30 s left is not examined, and theirs lasted only 50 to 60 s.

**3. Damage that one start had seen was forgotten by the next.** In `only_good_copy_is_idle/held/flipped` and `wave/flipped`, a start
found no good copy of a frame, and was restarted with the idle machine that had one. No manifest had yet said that the frame was missing.
The next start counted file names and repaired nothing, so the job ended with code 0 and **one good copy**, against promise 1.
I proposed to read the copies of any piece with a holder too many (57af9df). That was wrong: with one copy deleted and one damaged, the count is
right, and `wave/flipped` failed with two seeds. A start now reads all copies of the frames that a returning machine holds (5128114).

**4. The checker was wrong in `new_machines_without_archive`.** A start on three new machines passed over step 120, and was refused.
The checker then took step 80 for the restart point. The real machines saved step 160, kept 120 and rightly deleted 80. Now only a start
that runs gives a checkpoint up (924be1c). I proposed that change, another model wrote it, and I read it. It is as strict, and the kept journal passes.

**5. Open: a third pass by `edges`.** `two_passes_replaced_job_wakes/snapshot` and `saved`, `two_passes_lose_first/400/kill` and `500/kill`,
and `two_passes_stop/360/piece_write` and `400/piece_write`. Each began on 8 ranks, failed the audit twice, and ended exactly, with the right
bits. With no fault, 8 ranks in bricks did the same twice, with a second pass at 5.1e-5. Six ranks in pencils needed two passes, as did `fft` and
`transposes`. I did not find why the second pass misses its aim. The manual does not mention a third pass.

**6. Open: a restart in a second pass by `fft` goes on exactly.** `two_passes_then_extend/mpirun` and `two_passes_restart_after_every_save`.
Some starts measured round-off and the cut at 6e-5 to 7e-5, too much for the lowered tolerance. The manual allows that, and the judge demands
that every start be lossy. The state errors were 2.8e-5 and 1.9e-5. For the same figure, one start blames round-off and the next the smooth field.

### Promises that no scenario aims at

I tried two of them on 1430141, with the campaign's harness and judge. These trials are not in the repository.

| Promise | Trial | Result |
| --- | --- | --- |
| Checks that `auto` has put off run between two steps, and touch nothing real | `sbx-acoustic`; the links slow down after step 80; a pause, a cut or a stop during the checks | 3 of 3 passed. A kill was not tried, since that run had made its checks at step 8. Two earlier trials with `sbx-wave` missed too, as it is checked at the start |
| The relay with two teams on a machine | 27 ranks on 3 machines, lossy `fft`, `SBX_COMBINE=1`; a kill, a pause or a cut | 3 of 3 passed |

The record does not say whether an exchange was relayed, so only the scenarios that set `SBX_COMBINE` are sure to be.
[fault-tests.md](../docs/fault-tests.md#not-covered) lists the other gaps.

### A throttle that was weaker than it said

The test of a slow machine on separate machines stops and wakes the ranks in short slices. It was changed after a miss, so I checked it, with four
spinning processes on two cores, twice each way. Alone they got 1.89 cores. The old throttle left them 0.80 to 0.84, which is 2.3 times slower,
while it logged 3.0. With its thread at real-time priority they got 0.62 to 0.63, or 3.0 times. So the change is right.
`Rig.slowed` has the old pattern, and its factors are upper limits, the 20 above among them.

## 0.3: again after the last fix

Since f995c29 the FFT sends no block to the columns for an input with no derivative along x. A model that wrote none of the product
ran the whole campaign on that commit, with seed 8123 and 16 jobs. **649 of 651 passed, none was skipped, and no answer was wrong.**
It took 684 s. The judge is unchanged, and held the five promises against 22,589 reports of a save, 1,241 restores, 1,384,878 blocks
by value, 2,361,119 exchanges and 7,685 states. The worst state error was 9.2e-4.

Both failures are open, and neither was run again. Their kept events, disk calls, blocks and stores have no violation, and their
results have the raw run's bits.

- **`two_jobs_race/0`.** One of the two `mpirun`s could not make its scratch folder, and ended with 1 before it started a rank.
  The harness gives both the same parent folder, so they probably raced there. The other job finished.
- **`slow_machine/link`.** The capped link slowed the steps from 15 ms to 270 ms or more. sbx named that machine, saved step 229 and went
  on without it, as the manual says. The scenario demands no restart, so it seems to pass only if the slow steps end before the machine is named.

The campaign's clients seem not to reach the changed code. On 4 ranks, a breakpoint in `Rounds::without_blocks` was never hit by
`sbx-acoustic`, whose symbols all vary along x, or by `elastic` with its own FFTs. `elastic --side=32 --derivatives=fft` hit it.
With those options, the ten `run_of/elastic` scenarios passed on the same commit and seed. Seven were lossy, and the worst state error
was 8.2e-4. That variant is not in the repository.
