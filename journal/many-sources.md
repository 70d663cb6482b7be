# One definition of a source, for any number of them

**Problem.** A source at an exact position has [forces along its three axes](false-first-arrival.md). They were listed node by node, at 40 bytes each, so a run of over 64 sources went without them, and said nothing.
Its traces were corrected, but its states were those of another problem. `bench.scaling check` compares a large box with one period, which has four sources. So it failed a right run of 17 periods or more.

| Option | |
| --- | --- |
| No such forces for any source | It deletes code, and traces do not need them. But every snapshot taken during a shot gets its false lines back, and the code must stay for the stores of 0.5 and 0.6. Not built |
| List them for any number | By count, about 1.9 million forces and 77 MB for each period of 108^3 in a box 40 periods wide. That period's state has 15 MB. Not built |
| **Keep them as a product** | Below |

Along one axis, a source's forces are a profile times a section of up to 13 x 13 lines. The section depends only on the position across the axis, and on the frequency over the speed.
So sources in a row share one, and add to one profile. A step sums the profiles, and then visits each line. In a box that repeats, the lines cover the same share of the nodes at any size.
Scattered sources each have their own lines, and cost in proportion to the grid's width.

Up to 64 sources keep the list. The product rounds otherwise, and the list is a declared input, so the stores and bits of 0.6 stay valid. The two agree within 1e-12 in float64, which a test holds.

**Result.** `bench.scaling box 3 3 2` has 72 sources. It took 150 steps with `compress = "off"`, against one period.

| | Energy | Traces | Worst trace |
| --- | --- | --- | --- |
| Limit | 5.5e-5 | 1.1e-4 | 5.5e-4 |
| 0.6 | 1.5e-2 | 5.2e-5 | 9.7e-4 |
| Now | 4.8e-8 | 5.1e-7 | 3.0e-5 |

**Cost.** On one core of a busy host, that box's median step took 133, 148 and 147 ms while the sources fired. Beside each run, 0.6 took 124, 135 and 140. Peak memory rose by 0.1%. Once all wavelets are 0, the lines cost nothing.

That box's sources lie in rows, and we had drawn the wrong conclusion from it. `lab_pencils` has 512 scattered ones, and a Ricker wavelet is 0 in `double` only nine periods after its peak.
So its late window, with wavelets of 1e-60, spent 20 ms of a 79 ms step on forces that round to 0. The lines are now skipped once no force can be a `float`'s least value, and their sums stay in registers.
With those sources on 192 x 192 x 128, the update took 17.3 ns a cell while they fired and 16.4 at step 400. It now takes 10.6 and 0.34, and the state has the same bits. That was one run each, on a busy core.
A cut relative to the wavelet's peak would end sooner, also in `double`. It lost because a step must stay linear in its amplitudes.

**Old stores.** A run of over 64 sources has a new fingerprint. One that an earlier release began goes on without the forces, and says so, since adding them in mid-shot would leave short waves behind.
It [never takes step 0 again](bugs/an-old-definition-from-step-0.md). A survey's finished shots stay finished.

**Tests.** `test_wave_sources.py` and `test_wave_of_0_6.py`.
