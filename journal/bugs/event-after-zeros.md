# The tools missed an event after the zeros of a power cut

A model tester wrote `event_after_zeros_is_lost`. `sbx status` showed an older save, since the last one's line began with zeros.

**Cause.** Each reader parsed whole lines.

**Fix.** They parse from the last zero on, by `after_zeros`. The history checker and the benchmarks' record do the same.

**Test.** `test_the_tools_see_events_that_follow_the_zeros_of_a_power_cut`, for `sbx status`.
