# A preloaded call that held indices and a field's values was compressed

A model noted it while it mended [node numbers in test steps](node-numbers-in-test-steps.md). It had no script.

**How it showed.** Indices that shared an `MPI_Alltoall` with values of the state got noise, and other ranks' numbers in local steps.

**Cause.** Only a call that sent the same on two states as a whole stayed with MPI.

**Fix.** That survey now also looks for whole numbers other than 0 that keep their place and value. If a call has any, two more steps show which of its values do not depend on the state.
Those are zeros to the plan. They go by MPI whenever one has changed, which the call's vote tells, and are written over what arrives. So they are exact in every kind of step, and a wrong guess costs only bytes.
Leaving such a call to MPI was not chosen: a step that sets a boundary to 1 would lose its compression.

**Calls that no survey has seen.** A model that tested the manual found two kinds under `block_tolerance` (`block_tolerance_damages_node_numbers`). A run with no folder takes no test step, and a call that begins in a later step takes the place of the field's.
A third of the field ended on wrong nodes, with exit code 0. Now each real call's vote also tells whether all ranks send only whole numbers, and MPI then makes it again. A field's scan ends at its first other value.
A survey in a run with no folder was not chosen then, since its step may keep a clock. [It came later](node-numbers-got-noise.md). See `Takeover.IndicesThatComeToAFieldsPlaceGetNoNoise`.

**What is left.** Indices beside other values need the survey, which takes one step. It missed those that are all 0 there, that depend on the state, or that have other places in other steps, until [each chunk listed its whole numbers](indices-that-follow-the-state.md).

**Test.** `Takeover.IndicesBesideAFieldsValuesArriveWholeAndTheFieldLossily`.

**Cost.** For such a call only: two more exact steps in a start, and a copy of its array in each step.
