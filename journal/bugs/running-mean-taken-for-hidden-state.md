# A running mean in the step was refused as hidden state

Script: `running_mean_taken_for_hidden_state`. A model that tested the core found it, in 0.3 too.

**How it showed.** A linear `step(n)` with an initial state did `mean += (u*u - mean) / (n + 1)` in a protected field. Its first start ended with 64: "the same step gave two results".

**Cause.** The sweep gives a step the last one's projection if their digests agree. The digest leaves outputs out, and the projection had them. So step 99 got step 0's, and its replay differed from that.

**Fix.** The sweep's projection covers what the digest covers. An output then cannot pass for a source either. Step 0 is replayed with its outputs after the sweep, so a private counter in the mean is still refused.

Working out every step's projection would have mended it too, but then a map of times would name the loudest step.

**Test.** `Sweep.LetsAnOutputDependOnTheStepsNumberButNotOnAClock`.

**Cost.** One more test step, for a solver with outputs.
