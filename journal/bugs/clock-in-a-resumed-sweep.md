# A sweep that was resumed missed a private clock

Script: `clock_in_a_resumed_sweep`. A model read it in the code, and another reproduced it. The client breaks its word that the step has no clock.

**How it showed.** A damped step fired a source in its calls 380 to 389. A whole sweep of 400 steps meets that, and refuses the solver. If the first start was stopped after 350 calls, the next one's sweep was short,
so the source fired in early real steps. The run ended with 0, and was off by 97%.

**Cause.** The clock begins at 0 in each start. A start that [goes on with a sweep](sweep-began-anew.md) makes fewer calls in it than the run has steps, so its real steps can be calls that no start has tested.

**Fix.** `.sbx-sweep` notes how many calls a start had made with each result. A start that has left steps out takes real steps only up to the highest such count. If it lives that long, it saves, and takes a whole sweep
between two steps. At least one real step comes first, so a start that dies in that sweep has still got on. A file of an earlier build fails its checksums, and the sweep begins anew.

| Other option | Why not |
| --- | --- |
| Take each untested real step twice | It needs exact exchanges, for as many steps as were left out |
| Make the calls up before the first step | That is the sweep that never ended |
| Go on from the file only after a second cut | The same hole, one allocation later |

**Test.** `Sweep.ThatWasResumedMeetsAClockInCallsThatNoStartHasTested`. It also holds a sound solver to the bits of a run that was not cut.

**Cost.** One save and one sweep, in a start that resumes a sweep and outlives the earlier ones.

**Still open** (`clock_beyond_every_start`). If no start lives to call 380, each call gives just what a sound solver with no source gives. That job must end, so no fix is possible for it.

Three more gaps could be closed. A loop on `end_step` leaves sbx no solver to call between its steps. The count is not in the checkpoint, so the launcher's next restart forgets it.
And the pulse may fall into the other checks of the start that goes on. My first test met that: with a source in every step, those took 1,000 calls on a probe that drowns the pulse.

## The count is now in the checkpoint

The second of those gaps was real. Start 1 died in call 900 of its sweep, start 2 finished that sweep and saved step 9, and the launcher's next restart knew its solver without a sweep.
Its real steps reached call 950, where the source fired, and the run ended well. The record now has the count, so that restart too takes a whole sweep before it passes call 900, and refuses the solver.
`Sweep.ThatWasResumedIsStillOwedAfterTheLaunchersNextRestart` fails if the count is dropped at the restart. The other two gaps are still there.

## Why no test sees `clock_beyond_every_start`

Let no process live for more than `K` calls of the step, in a run of `N > K` steps. Solver A is sound. Solver B is A, but adds a source in a call after its `K`-th.

1. The clock begins at 0 in each process, so B answers every call that is ever made as A does, whatever state and step number sbx gives it.
2. So sbx does the same with both, and their stores are the same.
3. A's job must end with A's result: `sweep_never_ends` is such a job. So B's does.

A way out must break one of these. These were looked at:

| Idea | Result |
| --- | --- |
| Count a run only once one process has made `N` calls | It refuses B, and A never ends. A's only ways on would be `validated`, which drops all checks, or a rewrite as `advance` |
| Go on calling after a stop request | The script would pass, since its source is 30 calls away. A kill, or a later source, would not |
| Fork, and let the children call | The clock counts calls one after another, so each child needs all `N` |
| Find the clock in the process's memory | Tried, below |

**The search in memory.** Rank 0 of a Python program copied its private, writable memory after 7, 11, 13 and 17 more calls from one state. A 32-bit word counted as a clock if it had moved in proportion each time. There were 9.6 million words.

| The step | Clocks found, if it is sound | If it counts its calls |
| --- | --- | --- |
| Only computes | 0 | 1 |
| Also makes one `MPI_Sendrecv` | 4 | 8 |

Each figure is of one run. The search does find the counter. But a sound step that talks to another rank has such words too, and so has any step that counts its calls for a log.
To learn whether the step reads one, sbx would have to set it ahead, in memory that may be MPI's. So the search could only refuse nearly every solver, and it was not built into sbx.
