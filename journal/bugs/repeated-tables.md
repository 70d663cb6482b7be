# A fixed table got a field's noise under a block tolerance

**How it showed.** Under the preload library, each step sent a field and then a table of the same shape. From step 10, each fifth step left the field out. The table was then off by the block's bound, with exit code 0.

**Cause.** A call was known by its place in the step and its arguments, and what the survey had found of a place was taken for all that came there. The same cause had four more forms:

- Two tables that take turns in one place looked like a field to the survey.
- A step that had left its script lent a field's plan to any later call of that shape.
- FFTW's pairwise swaps had no survey at all.
- Test steps did not help, since they do not reach the odd steps.

**Fix.** The values decide, in every call. Each rank takes a digest of what it sends, and remembers it for 50,000 to 100,000 calls. If all ranks repeat values of an earlier step, MPI makes the call. That is one more number in the vote that the call has anyway.
A swap has no vote, so its sender codes a repeated block losslessly. A stray call is lent a plan only if an earlier step had one with the same place and arguments, so a table that is new in a new kind of step is exact from the first.

New values that got noise may get it in the next step too. Otherwise a solver that transposes a field at the end of a step and at the start of the next would lose that call's compression, and such values are no longer whole anyway.

**What no program can tell apart.** Take a step that sends values which were never sent before, with the place and the arguments of a field's call. In one program they are a table, and in another the field has come to hold them.
Both have made the same MPI calls with the same bytes up to then, and the call must return. Whatever keeps the first exact sends every field raw. So that is a stated limit, and the block's bound holds in it. The declaration that ends it is the call itself: integers and non-blocking calls never get noise.

| Not chosen | Why |
| --- | --- |
| Compare with the last step's digests only | It misses a table that only some steps send |
| Know a call by its return addresses or its array's | A guess. Libraries pack every transpose into one work array, and all of Python's calls have one stack |
| Each rank spares its own repeated values, with no vote | A rank whose part of a field is at rest would send it losslessly, and hold up all the others |
| Take a step again once its count of calls shows that it was odd | It needs a copy of the state in each step, and a program with no test steps may write files in its step |
| Compress only if the user declares that all steps make the same calls | Incompact3d's do not |

**Cost.** One pass of XXH3 over what a call sends, and about 4 MB a rank in a long run. A field that returns to the very bits of two or more steps ago is taken for a table, and goes by MPI after its lossy exchange.
We logged a digest of every `MPI_Alltoallv` of Incompact3d 4.1, in 22 steps of its Taylor-Green vortex at 33^3 on four ranks. Of 2,646 calls 6 were zeros and 12 repeated an earlier one, so under 0.5% can lose their compression. It was not timed again.

**Tests.** `UnderBlockBounds.*`, `Takeover.AStepOfANewKindLendsNoPlanToItsLaterCalls` and `test_a_table_in_a_fields_place_is_exact`.

**A second opinion.** A model that tried to refute the argument above could not, for a table that replaces a field's call in a step of the usual shape. But `table_gets_a_fields_noise` has a step with one call too many, which sbx sees before the step ends.

**A table that is new.** That script, by a model tester, was off by the block's bound with exit code 0. Two things mend it.

- *The course of a place.* Each rank keeps 32 sums, with random signs, of what it sent there in the last two steps. A call is exact if the square of its change is over nine times the usual plus 1% of its values', unless it goes on from another place with its arguments. The ranks add these up in the vote that the call has anyway, and a swap's sender decides alone. That spares a new table in a step of the usual shape too, if the field moves smoothly.
- *Going back.* The script's field changes wholly in each step, so no table shows beside it. If all noisy calls with some arguments are like that, and the step turns out to have more of them than the script, the run goes back and takes that step exactly. It restarts under sbx's launchers, and else takes a second pass. It does so three times at most, and not for swaps.

| Not chosen | Why |
| --- | --- |
| Go back for every step with an extra call | A solver's diagnostics make such steps all along, and those of its last step would double the run |
| After that, keep such places exact for good | An iterative solver with a varying count of calls would lose its compression |
| A digest that is blind to order | It spares only a table that is shifted within a rank, which the two rules above spare too, and is a slower pass in every call. Not built |
| 128 samples of each call, held to its own place alone, and going back if any place is unsteady | I built that first. A spectrum lies in a few values, which the samples missed, and an extra call moves all later ones. A Taylor-Green vortex at 32^3, with an extra transpose in every tenth step, started over in step 5 and lost the compression of about 9% of its calls. Now 5 to 7 of its 2,328 go exact, and it never goes back |
| Judge the change as a share of the values | A standing wave would go exact whenever it passes through 0 |

It costs one more pass over what a call sends, 600 bytes for each place, a vote of 112 bytes in place of 24, and one more sum in a step that leaves its script. A sudden change of a field sends one or two calls twice. In the test, a smooth field takes 60 steps for 60, and one that changes wholly takes 92.
The argument above still holds for a table that is much like the field that it replaces.

**Tests.** `UnderBlockBounds.ANewTableThatReplacesAFieldIsExact`, `UnderBlockBounds.FieldsThatAnExtraCallHasMovedKeepTheirNoise`, `test_a_new_table_before_a_field_is_exact` and `Remedy.ThreeOddStepsAreTakenAgain`.
