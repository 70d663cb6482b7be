# Ranks could disagree on whether a symbol suits the star

It has no script. A model found it by reading 0.5.

**How it showed.** A plan failed or hung if the ranks' gains differed in their last digits, and lay on both sides of the star's limit, which is 1e20 in float.

**Cause.** Each rank tested its own symbol, and went on to other collective calls than its peers.

**Fix.** The star is taken only if it suits all ranks. That costs one sum for each plan.

**Test.** `Fft.TakesOneWayOnRanksWhoseGainsLieOnBothSidesOfTheLimit`.
