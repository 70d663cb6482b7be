# The cut of a loop on `end_step` stays at that call

Work after `end_step` is missing from that step's checkpoint. The obvious cure is to take the cut at the start of the next step, as a held loop does.

**That cannot be done with the calls that there are.** Take `step; end_step; W` and `W; step; end_step`, where `W` changes only `Bytes`.
Between two calls of `end_step` both run `W; step`. A cut between those two is right for the first loop, and makes the second, which is sound, do `W` twice.
That holds however the step's start is found, be it by its first exchange or by a fault on its first write. I did not build it.

| Option | Result |
| --- | --- |
| A new call at the start of a step | That is the loop of tasks, which exists |
| Hold the *commit* until the next step has ended | Chosen, now [for `save_next` too](bugs/threshold-after-end-step.md). It covers a threshold that is tested after `end_step` |
| Compare `Bytes` at the loop's end with those at its last `end_step` | [Chosen](bugs/bytes-changed-after-the-last-end-step.md). Only there does `W` come with no step after it |
| At `end_here`, excuse `Bytes` that no resume can have skipped, or that also changed before the start's first `end_step` | Added, since a sound clock was refused. It misses an item that changes on both sides |

So a loop that changes `Bytes` at its top, before it tests whether it is over, needs `end_here`. If it does so only in some steps, it can still be refused after a resume.
