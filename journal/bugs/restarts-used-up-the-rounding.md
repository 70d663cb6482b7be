# Hundreds of restarts used up the rounding of checkpoints

A model tester wrote `restarts_use_up_the_rounding`. After 300 restarts a save might err by 4e-8, where an even share is 1.2e-6.

**Cause.** A restart that had outrun the earned reserve got a 64th of what was left, so the shares fell exponentially.

**Fix.** That 64th is scaled by the fourth power of the share that is left. The nth restart then gets about n^-1.25 of the reserve, and the earned reserve soon catches up. It needs no count of restarts in the ledger.
The square was tried first, and left the 1,896th of 3,000 restarts under a tenth of an even share.

**Cost.** If restarts come before any reserve is earned, the twentieth may err by about half as much as before, which is one bit a value.

**Test.** `Ledger.LeavesEachOfManyRestartsATenthOfAnEvenShare`.
