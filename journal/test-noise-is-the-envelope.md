# Test noise is the envelope of real noise

A run prices each use by one measurement: the energy that test noise leaves. That is a sum over all places and modes, whose terms the medium may weigh in any way.
[A plate at a cut](bugs/plate-at-a-cut.md) showed that a codec which moves noise between the terms breaks the tolerance. The price is sure to hold only if no term grows, and then only as a whole.

These are one run each of `thin_fast_plate_at_a_cut`, in tolerances.

| Design | Estimate | True error |
| --- | --- | --- |
| 0.5 | 0.81 | 1.43 |
| Silent groups keep their share | 0.66 | 0.90 |
| **No mode over the test noise either, and each rank books its whole allowance** | 0.89 | 0.77 |

The test noise now has the coarsest bulk that a real step may have, 1.6 times the old one. The corrections have a fixed size, and no longer take what a finer bulk leaves.
A block with no corrections, on a fast link or under `block_bound`, gets the noise of its strongest modes in all of them.

We did not build a price for each place. It needs a test step for each, and a piece may still be loud in one corner.
Counting the allowance only when the tolerance is lowered would have left `error_estimate` under the true error.

## Cost

A step never gets more than an even share of the budget, so booking all of it takes almost nothing from later steps. But the estimate now says what the error may be, and is often 1.3 to 2 times the true one.

`python3 -m tests.accuracy.search plates 0 16` has runs of 1,000 to 3,000 steps. With 0.5, nine had a true error over their estimate, by up to 1.26 times. Now none has.
Together with [the cap](the-cap-on-a-block.md), ten of them send within 3% of their old bytes, and six send 1.07 to 1.64 times as many.

For 500 steps of a shot on 192 x 96 x 96 by `fft`, with four ranks and a budget of 50,000 steps, 0.5 sent 43.8 times fewer bytes than raw, and 0.6 sends 46.3.
With no cap on the link, three runs each took 5.6 to 6.3 ms a step and 6.3 to 8.4 ms. That host was loaded, and the later times include the sum of the steps.
