# A restart's bound, in the norm that is promised

Written by a model. The code is `src/run/save_fit.cpp`, and `price_of_rounding` in `src/verify/noise_checks.cpp`.

## The problem

A restart may add `checkpoint.tolerance` in the solver's energy norm. The codec bounds the arrays' own norm, which has no density and counts any background.
At `round_off` nothing linked the two but a test that the energy moves by under 0.1%. That is second order in the error, so 3% passed. Model testers measured 16 and 68 times the bound, and `restart_search` 13 to 162 times.

## At `round_off`

| Option | Result |
| --- | --- |
| State the bound in the arrays' norm | A weaker promise. Not built |
| Take the energy of the error alone | It is wrong for a nonlinear energy, or one with a background. Not built |
| **A second difference:** `E(x + k e) + E(x - k e) - 2 E(x)` is `2 k^2` times the error's energy | Chosen. A save rounds more finely until that fits, in up to four tries, and is else lossless. The errors are now 0.8 to 0.9 of the bound |
| Two energies in place of three, from `x + e` and `x - k e` | Not built. The first one's round-off counts `k` times as much |
| Refine also where the first try moves the energy by 0.1% | Built, and taken out. An energy that hangs on its last digits then passed, with no warning. Such a save stays lossless, as in 0.7 |

The lift `k` took three tries.

1. At 100, it took a positive density below 0, and a solver that traps died at its first save. It is now at most 32, and no more than keeps the sign of an array that has one sign.
2. With a lift near 1, an energy in float reads only noise. I told such an energy by its bits, but one that is summed in float and then scaled looks like a double. A restart added 1.85 bounds.
3. Every reading is now taken to hide two float epsilons. Where the lift is held down, the save gets finer until it is not.

A try costs a round trip of the codec and three energies. A prototype measured 12% more bytes sent by `sbx-wave` at `round_off`, saving every 100 steps.
A tester's atmosphere has checkpoints 4 to 6 times as large as in 0.7, which held its error against the background.

## In a lossy run

The checks price a save by rounding one probe, with a factor of 2 if the norms differ. If one heavy node has most of an error's energy, that is one Gaussian number, and so is the real save's. Restarts added up to 5 bounds.

| Option | Result |
| --- | --- |
| Read every save | It doubles the coding of the main job's saves, and copies its state. Not built |
| More draws for the price | The real save is still one draw. Not built |
| **Read each save unless the probe showed the norms to agree** | Chosen. It costs such a run a copy of the state, a round trip and one rough energy for each try |

My first form took the old window for agreement, 0.5 to 1.005 times the stated error. The tester's probe fell in it by luck. A field's stated error is exact, so its window is now 0.5% on either side.
A wave pair's is only a bound, and keeps the wide window. So a pair with a few very heavy nodes can still get past, in about one draw of 25. `sbx-wave` takes no such reading.
