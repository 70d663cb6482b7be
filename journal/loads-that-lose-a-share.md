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

## A tester got past that in three ways

| Program | Now |
| --- | --- |
| One `load` adds an image and replaces an illumination | Refused on fewer ranks |
| A counter that is the same on all ranks, resumed on more | **Still wrong,** as the manual says: a new rank keeps what it had |
| A count that happens to be equal on equal boxes, with a `load` that replaces, on fewer ranks | **Still wrong** |

The better probe is what `save` gave before the restore. It is valid input, and adds nothing, or the test for adding would have refused the start. So loading it changes just the bytes that the `load` replaces.
It comes before each further share, which sets those bytes again. If one of them then differs from the earlier share's, that was lost. This took the place of the second load for dropping.
Bytes whose size varies get no probe, and are refused only if the memory ends as the later share's very bytes.

I built a refusal for the second, and took it out. Seven tests failed, whose sound programs hold one stack on all ranks and use only rank 0's.

The third makes the same calls, with the same bytes, as a sound program whose ranks each hold a copy of one counter. They differ only in whether the program sums over the ranks after `finish`.
So no test can tell them apart. A declaration of *copy* or *share* could, at the price of a line in every program that changes its number of ranks.

**The cost** is one more call of `save` at each start, two to four more at a resume, and three for each further share. No step calls it.
