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

## 0.4: the new engine

The star, the channels, the post and the strip codec were new, and so was the fused update of `sbx-wave`. A model that wrote none of the product
read the requirements and the manual against the campaign, and checked the logs of every run. It added one scenario and changed none. **No answer was wrong in any run.**

### The runs, in order

The shared host has 32 cores. The other runs were shared out among virtual machines with eight cores, four scenarios at a time on each.

| Commit | Seed | Where | Scenarios | Passed | Failed |
| --- | --- | --- | --- | --- | --- |
| ec336f4 | 6 | Host | 18, to see that the harness still worked | 18 | |
| ec336f4 | 7 | Host, at a load of 117 to 147 | All, stopped after 185 in 12 minutes, since it was too slow | 184 | 1: fault 2 |
| 14a5fbc | 7 | Host | The 34 of runs in turn, after their fix | 34 | |
| ec336f4 | 7 | 14 machines | All 796 | 793 | 3: fault 1 |
| 0837535 | 7 | 13 machines | All 796 | 796 | |
| 0837535 | 7 | 1 machine | The 34 `two_passes*`, by `edges` | 27 | 7: fault 3 |
| 0837535 | 7 | 1 machine | The same by `fft` | 34 | |
| a1a39c2 | 8 | 12 machines | All 796 | 795 | 1: fault 4 |
| **The code of d3ddc52** | **8** | **14 machines** | **All 796** | **796** | |

Three failed scenarios were run again on the host only to find their cause, and failed in the same way.

### Each promise, in the last run

| Promise | What the whole run held against it |
| --- | --- |
| 1. Saved, old pieces too | 31,751 reports, 2,946,836 listed pieces and 591,790 deletions; 297 saves after a disk died; 343,834 copies read |
| 2. Restart | 1,879 restores. 362 rounded checkpoints of `sbx-wave` and 293 of surveys were decoded. 28 checkpoints were lost, each where the scenario allows that |
| 3. Blocks | 1,457,740 blocks by value, 977,798 of them lossy. None was over its bound |
| 4. Steps | 2,214,820 exchanges by digest. Another 1,097 were not finished by every rank |
| 5. The run | 11,638 states, the worst off by 9.1e-4 of an allowed 1e-3 |
| The checks and the verdict | 26 faults in the checks, 48 in a verdict, and 503 verdicts |
| Frames and kept arrays | 6,000 frames, the worst at 0.90 of its bound, and 1,664 arrays |
| A job of many runs | 490 answers, 62 images, and 122 cuts of runs in turn |

### What failed

**1. Mended: a restart in a second pass went on exactly.** `two_passes_lose_first/800/pause`, `two_passes_then_extend/run` and
`two_passes_restart_after_every_save`. The cut was priced at 5e-5 to 8e-5, and the one pass that I looked at had a tolerance of 7.6e-5.
I took it for 0.3's fault 6, and thought that it needed a new cut for each pass. That was wrong: the star had raised the cap on the derivatives' cut from
1e-8 to 1e-7. 04674ea put it back, and all three passed with the same seed. The cut is still chosen only once, for the first pass.

**2. Open: the right machine was drained for the wrong reason.** In `slow_machine_is_replaced/processor/1`, it was said to have a link 89.8 times slower.
The rig stops its ranks for up to 19 ms at a time, and a ping that takes 0.1 s counts as lost. On so busy a host that probably made the link look slow.
I did not find why its processors were not named first. That code is as in 0.3, and the scenario passed in all four whole runs, which is no fix.
It stopped before its end, so it has no answer; its disk calls and blocks have no violation.

**3. Open: a third pass by `edges`,** as in 0.3's fault 5. `two_passes_stop/500/snapshot` and `500/piece_write`, `two_passes_lose_first/300/kill` and `500/pause`,
`two_passes_then_extend/mpirun`, and `two_passes_drop_snapshots/manifest_rename` and `piece_write`. Each began on 8 ranks. Five ended with the exact bits.
The last two stopped before their judge, so I ran them again and let it go on: their second pass, at 5e-5, failed the audit, and their third had the exact bits too.
The judge also complains of a summary before the verdict, because an exact pass has none.

**4. Mended: the archive's newest checkpoint was pruned.** In `archive_hangs`, the hang met the manifest of step 140. Its drain was given up, the write
landed late, and the next pruning took it for a leftover. Step 80, the last that was reported as archived, stayed. The archiver now keeps the last manifest that it
sent (d3ddc52). Only chance had met that moment, so `archive_takes_a_manifest_late` aims at it. In one run each, it failed on 0837535 and passed with the fix.

### Tests that changed

| Change | Verdict |
| --- | --- |
| The real transform's limit of bias went from 3e-10 to 1e-9, after a failure | **Looser, but the first was wrong.** Over 40 seeds no mean was beyond 0.6e-10, and chance broke 3e-10 in 22 of them, at 47 points. Its rms there is up to 2.5e-10, so the limit is four times chance. With simply rounded constants, six lengths gave 1.7e-8 to 6.4e-8. The seventh, 47, gave 4.9e-10, so this test does not guard it. The older test keeps its 2e-9 |
| An assertion in `channel_test` | The history has only additions, so I could not compare it with the one that it replaced. With the last `close`'s wait taken out, the test fails on 7 ranks |
| Each `mpirun` has its own scratch folder | As strict. The two jobs still race for the same stores |
| `slow_machine` allows one restart | **Looser in that, and right:** the manual promises the drain. It now also demands that no other machine is named, and that no step is lost |
| The archive's last checkpoint may lose its parent | Looser only for a lossless checkpoint that is archived and has no successor. That is the new rule |
| Promise 2 decodes the rounded checkpoint that the result replaced | **Slightly less strict.** It is skipped if no such save was reported, as in 17 of the 373 runs of `sbx-wave` on 0837535 that have ten states and may be lossy. Nothing demands that any run has one |

### Promises that no scenario aims at

- The star dealing its work anew under `auto`. The record does not show a deal, so I cannot say that any fault met one.
- A declared bound of at most 2e-4 of the field's rms. The checker holds each block to the bound that it declares, whatever that is.
- The whole campaign by `fft` or `edges`. They have only the samples of `clients`, and the rows above.

[fault-tests.md](../docs/fault-tests.md#not-covered) lists the older gaps. The trials that 0.3 made outside the campaign were not repeated.

## With the rules of 0.5

Models that wrote none of the rules ran a recorded load against the promises twice. Its client got two lines of `input`, and stayed lossy.

| Commit | Seeds | Faults | Saves | Flagged |
| --- | --- | --- | --- | --- |
| b15abaef | 70 | 641 | 5,360 | Two. In one, restarts chose a full disk over a sound machine that was drained, as in 0.4; that is mended. The other was the harness's error |
| ff9037ce, after the last fix | 42 | 432 | 2,932 | None |
