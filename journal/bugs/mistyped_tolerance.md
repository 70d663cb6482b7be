# A mistyped tolerance replaced the run at once

A model that tested 0.3 found it: `mistyped_tolerance`. A start with 1e-6 for 1e-3 was stopped after ten steps, and 2,000 were gone.

**Cause.** `Run::step` ended a pass as soon as it could not count, and the second pass's first save replaced it. Only a loop on `end_step`
had the warning that [hardening.md](../hardening.md) asks for.

**Fix.** If a start's own options rule the stored steps out, it warns, and takes the pass to its end first. That holds for `compress` and
the bounds too.

**Test.** `test_a_start_with_a_mistyped_tolerance_that_is_stopped_loses_nothing`. `request_test` now expects the whole pass to be given up.

**Cost.** A setting that is lowered on purpose wastes the rest of the pass. A new folder avoids that.

**Left.** A finished run has no pass left, and started over at once. [That is mended too](lower_tolerance_replaces_result.md).
