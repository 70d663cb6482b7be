# Open: the error passes `tolerance * sqrt(n / steps)` when shaping begins

Script: `early_error_over_root`. A model that tested 0.3 found it.

**How it shows.** In the first 1,000 of 50,000 steps, the error at step 268 is 1.23 times that line. The end of a full run is not affected.

**Cause.** Shaped noise has two errors that wait to be cancelled. A group pays for them at once when it begins to shape, which is up to `2 / harm` steps' allowance. It may begin after
`1 / harm` steps, when the line has no such room.

**Fixes that would do.** Either let a group begin only after about `8 / harm` steps, which changes the codec's golden tape and costs short runs their shaping. Or give the first steps of a pass less:
with `x = n * harm` for the least harm, a share of `clamp(0.19 + 0.2 x, 0.39, 1)` of the allowance keeps the sum and the advance under the line, by arithmetic. That costs up to 0.7 bit a value in at most the first fifth of the budget's steps.

**Tried.** The second is in [a patch](early-error-over-the-root.patch), with the test `Budget.KeepsToTheRootOfTheStepsWhileShapingBegins`, which fails without it. The script then ends at 0.76 of the line, and the
accuracy tests and those of `tests/run` that I ran pass. But `test_a_rival_gets_the_error_of_sbx_and_needs_more_bits` in `tests/bench` failed with `StopIteration`, and passes without the change.
I had no time to find out why. That, and the cost in the published ratios, are what is left.
