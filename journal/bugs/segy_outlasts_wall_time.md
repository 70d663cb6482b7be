# Resampling for SEG-Y outlasted the wall time

A model that tested 0.3 found it. Script: `segy_outlasts_wall_time`.

**How it showed.** With 50,000 steps and 1,024 receivers, four allocations of 12 s in a row were killed while writing the traces.

**Cause.** Each tap of the filter took two sines.

**Fix.** The two angles are turned from tap to tap by a complex product. A table of the weights would take 128 bytes a step on
rank 0.

**Test.** The script passes. It is a matter of speed, so the suite only checks the resampled values, in `output_test.cpp`.

**What is left.** Writing the results still heeds no stop (`results_outlast_wall_time`).
