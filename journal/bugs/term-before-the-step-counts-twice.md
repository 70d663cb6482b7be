# A term that is added before each step counts twice at a resume

A model that tested the latest changes found it. It is in 0.3 and 0.4.

**How it shows.** A held loop is `image += u; run.step()`, with the image in `Bytes`. Each resume adds one term twice, and the job ends with 0.

**Cause.** The checkpoint of step n is taken in the next call of `step`, so that it has the work that follows step n. Here that work is also the first thing that a resumed loop does.

**Why 0.4 did not mend it.** sbx sees that the `Bytes` change between `begin` and the first `step` of a resumed start. Take a second program, which adds a line to a log once at each start and once after each step.
It makes the same calls, and its `Bytes` change at the same moments. The first program needs that change undone, and the second needs it kept. sbx cannot read the bytes, so no rule serves both.

| Option | Why not |
| --- | --- |
| Undo the change | It silently drops what the second program does at its start, such as a setting that it overrides after the restore |
| Refuse the resume | The second program is sound, and follows the manual |
| Save at the end of `step` | That loses the term of the manual's own loop |

**Fix.** The resume is refused after all, by [the seal](../whole-bodies.md). The second program marks its log as a note, which is never compared.
The test is `Bodies.ATermBeforeTheFirstStepOfAResumeIsRefusedOnAllRanks`.
