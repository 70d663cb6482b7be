# Mistyped switches were ignored

A model's review listed it. `SBX_COMBINE=yes` did nothing, and `SBX_HISTORY_VALUES=all` recorded no values, so a checked run proved less than its user thought.

**Cause.** Neither value was checked. **Fix.** They, and the other two counts of the history, are refused with 64. **Test.** `test_a_mistyped_switch_is_refused`.
