# A second shot started from the first one's checkpoint

A model that tested 0.4 found it (`restore_overwrites_initial_arrays`). A Python loop on `end_step` made new arrays in each step, and started two shots from one array. The first was resumed, and the second ended with code 0 and 40 for 20.

**Cause.** `restore` writes into what the lambda returns, and that is the initial array. If no step is left, that one array must be both the first shot's result and the second's start. So no values in it are right.

**Fix.** A later loop that would start from step 0 in that array is refused, with the advice to copy it. But a later stage may rightly go on from the result, and in a resumed job the two look alike.
An earlier start can tell them apart: after eight steps, the initial array is still alive, is no longer protected, and has not changed. The checkpoints carry that bit for each array, in `sbx.places`.
With one bit for all, a tester's second stage was refused (`second_stage_refused`). A run that also starts from an array that the program does not keep must be going on from the result. The binding refers to the arrays weakly, so it keeps none alive.

**Options that lost.** Giving the values back, after a step or at the end, spoils an `old` level or a snapshot that the program keeps by reference. Refusing the resume would end every program that keeps a name for its initial state.
Counting references at the second start would refuse a solver that works in place.

**Tests.** `initial_arrays_of_shots` and `stages_after_a_kept_initial_array` in `tests/bindings`. **Cost.** Two checksums of the followed arrays in each start.

**Not covered.** A copy that is made of the overwritten array, a second run under `solve` or `begin`, and runs of under eight steps. A program that both keeps all its initial arrays and starts a new stage from a finished run's result is refused until it copies the array.
