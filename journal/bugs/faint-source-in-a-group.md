# A group of onsets hid a faint source, and refused a later one

Scripts: `faint_source_after_overlapping_ones_moves_unseen` and `later_source_among_many_onsets_is_refused`, found by a model tester.

**How it showed.** Among 200 onsets, a faint source moved and the old result came back with 0. Among 250, a resume was refused after sources that had yet to fire were dropped. No release has either.

**Cause.** Many onsets shared one sum.

**Fix.** [Each onset has its own sum again](../changes-at-any-size.md#sources), and onsets share test steps only where they share no node.

**Test.** `test_a_very_faint_source_among_many_onsets_shows` and `test_sources_that_begin_in_turn_take_few_test_steps`.
