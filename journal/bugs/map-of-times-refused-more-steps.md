# A run with a map of arrival times could not be extended

Script: `arrival_times_refuse_more_steps`. A model that tested 0.4 found it.

**How it showed.** A `step(n)` wrote `n` where a map still held 0. A run that ended in the middle of a symmetric wavelet was given more steps, and was refused for other sources at step 45.

**Cause.** The sweep's probe leaves no zeros in the map, so steps 45 and 75 were of one kind, and the last stood for both. From rest it writes its own number. In the short run that had been 45.

**Fix.** Where an array has no energy, the first step of a kind stands for it. That is the same step in a run of any length. An older store is compared by the last once more, and then gets the new sums.

**Test.** `Witness.LetsAMapOfTimesBeExtendedPastTheMiddleOfItsWavelet`.

**Cost.** One more local step for each kind, at the first resume of a store from before ledger format 8. Such a store may still be refused in this way if that resume extends it.
