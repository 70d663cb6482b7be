# A pulse on a gradient moved unseen

Scripts: `pulse_on_a_gradient_moves_unseen` and `small_uniform_start_is_refused_on_other_ranks`, found by a model tester.

**How it showed.** A finished run gave its old result after a pulse in its initial state had moved. A small uniform state was refused for its last digit.

**Cause.** A tile had one sum. The pulse was a harmless share of its variation, and one sum cannot tell an offset from a pulse.

**Fix.** [Each tile's sum is kept in 8 parts.](../changes-at-any-size.md#the-initial-state)

**Test.** `test_so_does_one_on_a_gradient_but_no_round_off`.
