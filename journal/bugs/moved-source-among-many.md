# A source moved unseen among 250,000

Scripts: `moved_source_among_many_is_missed`, found by a model tester. Another found a crash in the first fix, `round_off_in_40_sources_crashes_the_resume`, and a needless refusal, `later_amplitudes_are_refused_after_round_off`.

**How it showed.** The old trace came back, 141% off. An amplitude that changed by 0.2% passed too.

**Cause.** All sources of a step had one sum. The crash came from looking up groups in a store that had sums of amplitudes and no tiles.

**Fix.** [Many sources have sums of their own, and wide ones have tiles.](../changes-at-any-size.md#sources)

**Test.** `test_a_faint_source_among_many_shows`.
