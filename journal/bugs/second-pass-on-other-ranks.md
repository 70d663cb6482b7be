# A second pass on other ranks led to a third

The fault campaign found it, in `two_passes_stop/500/piece_write` by `edges` with seed 73. The answer had the exact bits, so only time was lost.

**How it showed.** The first pass, on 4 ranks, failed the audit. The second was stopped at step 133 of 400, and resumed on 7. It failed too.

| Exposure | Spent | Borne, by the noise's own run | Borne, by the checks |
| --- | --- | --- | --- |
| First pass | 2.2e-5 | 2.9e-7 | 9.8e-8 |
| Second pass | 3.8e-8 | 3.9e-8 | 3.0e-8 |

**Cause.** A second pass aims at 0.4 of what the traces bore in the first. The noise enters at the cuts between ranks, and seven ranks have other cuts, which the receiver hears 3 to 7 times louder. The audit was right to object.

| Option | Verdict |
| --- | --- |
| Weigh each start's noise by what its own checks heard | By hand that gives 4.9e-8, and passes. It is the exact remedy, but it loosens the audit, and we had no time to search it |
| Aim every second pass lower | All pay for a rare case |
| A third lossy pass | It still repeats the run |
| **Spend a quarter once a second pass has moved** | Chosen. Only this was built. It costs a bit a value in those steps, and cannot add an error |

**Result.** The scenario passes. So do both of `two_passes_stop/500` with seeds 1 to 6, which we did not run before the change.

**What is left.** We chose the quarter with this case in view. With a move after a third of the steps, it raises the loudness that a pass can bear from 2.5 to 3.7 times. A later or louder move still costs a third pass.
