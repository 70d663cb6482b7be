# Wrong taps passed once a paired plan had been used alone

A model that tested 0.3 found it (`pair_after_one_way_use`). It saw no wrong answer from it.

**Cause.** A return was checked against the arrival with the same count of exchanges. One lone use put the counts apart for good.

**Fix.** Within a step, the counts are those of that step. Outside the steps they are as before.

**An option that lost.** Checking each return against the latest arrival would refuse a solver that sends two fields out before the first comes back.

**Test.** `StatedOperator.IsStillCheckedAfterOnePlanWasUsedAlone`. A step that itself uses `out` alone, before its pair, is still not checked.
