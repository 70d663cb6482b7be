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
scenarios and all the new ones. The whole campaign has not been run at one commit since 0.2.
[fault-findings.md](fault-findings.md#after-02) lists what failed: no wrong answer, and three faults of the product.
