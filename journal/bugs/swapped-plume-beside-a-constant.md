# A constant array excused a small field that was swapped

Scripts: `swapped_plume_beside_a_constant`, found by a model that tested 0.5 (leads).

**How it showed.** A resume was 100% off.

**Cause.** A few values that change in every second step pass for an output, if another array may be a field that has yet to begin. Any array that did not change counted as one.

**Fix.** At `finish`, only an array of zeros does. To judge at a save refused a sound field that began late (`well_log_before_a_late_source_refused`). In Python, [the watch on names](python-image-bound-anew.md) sees such a swap at the first step, whatever else is protected.

**Test.** `test_a_constant_does_not_excuse_a_small_field_that_is_swapped`.

**Cost.** Such an output needs `calibrate` or `protect_image`, if the run ends while all other arrays stand still and none is 0.

Beside an array that changes, or is 0, such a plume is [seen only at a resume](small-swapped-field.md).
