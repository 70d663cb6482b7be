# The error passed `tolerance * sqrt(n / steps)` when shaping began

Script: `early_error_over_root`. A model that tested 0.3 found it.

**How it showed.** In the first 1,000 of 50,000 steps, the error at step 268 was 1.22 times that line. The end of a full run was not affected.

**Cause.** Shaped noise has two errors that wait to be cancelled. A group pays for them at once when it begins to shape, which is up to `2 / harm` steps' allowance. It may begin after
`1 / harm` steps, when the line has no such room.

**Fix.** The first steps of a pass get less. With `x = n * harm` for the least harm, a share of `clamp(0.19 + 0.2 x, 0.39, 1)` of the allowance keeps the sum and the advance under the line.
The script now ends at 0.76 of it. Letting a group begin only after `8 / harm` steps would do too, but changes the codec's golden tape and costs short runs their shaping.

**Test.** `Budget.KeepsToTheRootOfTheStepsWhileShapingBegins`.

**Cost.** By arithmetic, up to 0.7 bit a value in at most the first fifth of the budget's steps. The manual's ratios were not measured again.

**A wrong guess.** The fix was held back once, since `test_a_rival_gets_the_error_of_sbx_and_needs_more_bits` failed with it. That test now passes with the same patch. Why it failed then is not known.
