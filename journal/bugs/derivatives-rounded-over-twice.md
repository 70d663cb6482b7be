# Derivatives had over twice the round-off

Found by a model tester. Script: `round_off_is_over_twice`.

**How it showed.** By the default method they had 2.76 times the uncompressed error, where the header says twice.

**Cause.** The star transforms along all three axes, and the transposes along one.

**Fix.** At round-off they go by edges, except `first`, which then passed its bound (`first_derivative_passes_round_off`; `test_a_first_derivative_on_thick_blocks_keeps_the_bound`). [The design](../round-off.md#against-the-same-input) has the figures, and why no bound can hold on every input.

**Test.** `test_the_shortest_waves_stay_within_twice_what_an_fft_has_on_noise`, which now holds every operator to twice.
