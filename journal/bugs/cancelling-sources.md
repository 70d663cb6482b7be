# A short run whose sources nearly cancel could not be extended

Script: `cancelling_sources_refused`. A model that tested 0.4 found it, in `sbx-wave`.

**How it showed.** Two sources at one node cancelled to 0.1%. A run of 20 steps was refused as another model when it was given 100.

**Cause.** As with [a source in air](source-in-air.md), the stored step was probed at another size. The step rounds at the size of each source, and sbx allowed for that of their sum.

**Fix.** The stored step is probed at just the stored size, so the same program rounds as it did. That also mends a nonlinear trial of 20 steps whose source still rises (`nonlinear_short_trial_refused`).

**Test.** `Witness.LetsAShortRunBeExtendedWhoseSourcesNearlyCancel`. It costs nothing.
