# A lossy run had errors that its prices left out

A model that tested 0.3 found all of these. Each ended with exit code 0 and an estimate under the tolerance.
[The design](../ledger-against-real-steps.md) has the fixes and their cost. The tests are in `tests/run/looks_test.cpp`, and each failed before.

| Script | Error, in tolerances | Cause | Now |
| --- | --- | --- | --- |
| `preload_indices_as_doubles` | 37,700 | Noise changed cells' numbers, which does nothing at rest | The look sees it: exact |
| `preload_source_takes_places` | 3,630 | A new order of uses was priced in its first step, where the wavelet is faint | The same |
| `preload_two_kinds_of_extra_call` | 22,900 | Two kinds of step with extra calls counted as one, and only the first was priced | The same |
| `stiff_block_round_off` | 1.44 | Round-off was priced by the grid's mean stiffness, while the field was in the stiff block | The same |
| `preload_rough_test_steps` | 1.24 | Rough steps scattered the test values, and halved another call's price | The proof sees it: lossy, at 0.86 |
| `preload_packed_medium` | 4.36 | Rough steps put the harm of shaping far too low | The same, at 0.01 |

Tests: `Looks.SeeNoiseThatTheSourceOfANumberedStepMultiplies`, `Looks.SeeRoundOffThatIsLargeOnlyWhereTheFieldIs` and
`Prices.AreProvedInExactStepsIfRoughOnesSpoilWhatTheStepSends`. I also tried a test that sends indices with sbx's own plans. Its test steps showed
errors that gain energy, so it was exact already, and showed nothing.
