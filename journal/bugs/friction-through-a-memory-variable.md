# The sum was blind to arrays with no energy

**`friction_through_a_memory_variable`.** Found by a model that tested the sum of every step (sums); 0.5 has it too. A friction acted on a drag's memory, and the run ended 668 tolerances off, with exit code 0. A flipped bit there left 12.

The sum's leftover was judged by its energy, and that array has none. Its part is now stepped by itself: twice, and up to 32 times while it could come to matter.

Test: `StepSum.AFrictionThatActsThroughAnArrayWithNoEnergyIsSeen`. Cost: such a solver takes at least four more rough test steps for each sum.
