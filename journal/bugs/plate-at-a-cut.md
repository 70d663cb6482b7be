# A thin, fast plate at a cut took a run outside its tolerance

Scripts: `water_tank_with_steel_ends` and `thin_fast_plate_at_a_cut`, found by models that tested 0.5 (noise, engine), and `lower_tolerance_keeps_a_worse_result`, found by a model that tested a first fix.

**How it showed.** With every default, runs ended at 1.08 and 1.43 tolerances, and estimated 0.85 and 0.81. A resume with a lower tolerance trusted such an estimate, and kept a result that was outside it.

**Cause.** A use has one price, which is the mean harm of test noise over all its places and modes. At a plate, a few of those do most of the harm. Real noise differed from test noise in four ways:

- Silent groups gave their share to the others, up to four times the variance.
- The corrections took what the bulk had left, and so doubled the noise in the strongest modes of a short run.
- On fast links and under `block_bound`, those modes got white noise.
- Silent places were booked as free, at the mean price.

**Fix.** No place or mode gets more noise than the test noise has there, and each rank books at least what it was allowed. See [the design](../test-noise-is-the-envelope.md), which has the cost.
A lower tolerance keeps stored steps only if their estimate leaves it its slack, and never those of 0.5 or before. The new pass is compressed, where it used to be exact.

**Tests.** `Strips.PutNoMoreNoiseInAnyModeThanTheTestNoiseHas`, `Strips.ChargeTheHarmThatTheyDoAndGiveLoudLinesJustTheirShare`,
`test_the_estimate_covers_the_error_of_a_plate_at_a_cut` and `test_a_lower_tolerance_keeps_only_a_result_that_meets_it`.
