# A first derivative of a checker passed its bound at round-off

**Found by.** A model tester: `first_derivative_of_a_checker`.

**How it showed.** The error was 12.1 x 2^-24 where 6 is promised, and 1.3 uncompressed.

**Cause.** The edge modes of a first derivative cancel a block's own share of the shortest waves, and were rounded in float. By edges, its noise also went by a gain that grows with the line.

**Fix.** [Its lossy route works in double](../round-off.md#a-first-derivative), by `Derivatives` and by `Fft`, and its noise goes by its rms gain. The error is 1.0, and the manual has its first bound again.

**Tests.** `test_a_first_derivative_of_a_checker_has_at_most_twice_its_uncompressed_error`.
