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

Three more gaps could be closed, and that was not tried. A loop on `end_step` leaves sbx no solver to call between its steps. The count is not in the checkpoint, so the launcher's next restart forgets it.
And the pulse may fall into the other checks of the start that goes on. My first test met that: with a source in every step, those took 1,000 calls on a probe that drowns the pulse.
