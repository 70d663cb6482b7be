# Loads that lose a share, or count one twice

**The problem.** A tester's survey summed each rank's slab into a stack whose `load` replaced. Resumed on one rank in place of two, it lost a share and gave exit code 0.
With a `load` that added, on the same ranks, the earlier shots counted twice. The manual warned of both, which is no fix.

| Option | Outcome |
| --- | --- |
| Leave it to the manual, since a rank's seed is rightly replaced | The first choice, and wrong. Plain `Bytes` are what a result depends on, so dropping some is lost data whatever they hold. What may be dropped is a note |
| Refuse whenever `save` does not give back what `load` got | Not built. It would refuse a pickle, whose bytes need not come back the same |
| Refuse when the memory equals the last share | Not built. It would refuse a `load` that keeps the largest, whenever the last rank has it |
| **Load once more, and see whether that changes anything** | Chosen |

A `load` that replaces gives the same memory if it is given its share again, and one that adds does not. One that combines and rightly ends with the last share
stays there if it is given an earlier share again, and one that replaces does not. So the extra call changes the memory only in a start that is then refused.

A `save` may be collective, and the pieces arrive at different times. So a rank's first share is loaded as it comes, and the others after the restore.

**The cost** is one more call of `save` at each start, and four more at a resume. No step calls it.

**Its limits.** The test for adding looks only at memory that keeps its size, since a list that begins as `[]` is rightly extended. The test for dropping needs `save` to give the last share's very bytes.
