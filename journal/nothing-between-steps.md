# Nothing between the steps

## The problem

A solver with an `after_step` had its state hashed twice in each step, its inputs once, and then voted. For `sbx-wave` that is five arrays, while the link idles.
`perf` put 6.5% and 8.5% of two whole runs in XXH3. Yet in 49 steps of 50 its body only read a clock. The floor is no pass at all.

## Options

| Option | Outcome |
| --- | --- |
| A function that says whether the next step has output | Not built. It is client code between the steps, so it would need the checksums itself |
| A light callback that is trusted, or a call that says whether a step is real | Not built. The first adds to the client's word, and the second invites a step that differs in its tests |
| The steps as data: `Run::output_steps` | Chosen. The ranks compare them once, and C's structs keep their layouts |

The state is hashed before a body that runs, and compared after it. The inputs are compared after each such body, before each save and at the end.

The bundled solvers used their body to time each step, and to add up its net input. They now do both in `advance`: of its calls with one `steps_done`, the last was the real one.

## Gain

`sbx-wave` on the basin, with `compress = "always"`, no saves and, unless stated, no cap on the links, against f8567f40. In every pair, energy.csv and the bytes sent were identical. The host was busy.

| 128 x 96 x 96 on two ranks, steps 501 to 1,000, one pair | Before | After |
| --- | --- | --- |
| Time outside the solver's step, median | 0.51 ms | 0.07 ms |
| Its mean, with one pause of 20 ms after the change | 0.59 ms | 0.14 ms |
| The whole step, mean | 4.87 ms | 4.07 ms |
| XXH3's share of a whole run, in another pair | 8.5% | 0.7% |

The 0.45 ms that went are 1.10 times of that step. The rest of the difference is the host's.

On 384 x 192 x 128 and eight ranks, three alternations could not resolve the gain. The late steps' means were 11.8, 14.4 and 15.0 ms before, and 13.6, 14.4 and 12.5 after.

On 256 x 128 x 128 and eight machines of the rig at 25 MB/s, they were 17.7, 16.6 and 16.7 ms before, and 16.7, 16.0 and 17.0 after: 1.06, 1.04 and 0.98 times.

On 48 x 32 x 40, what is left is 11 us of a step of 320, with the stage log's own line. No function of it has over 0.3% of the run, so nothing more was removed.

## What it costs

The checksums caught every flip of the state that came between a value's two readings. Those are one pass over the state apart, or about 4% of that step.
In a step with no body, such a flip now rests on the energy watch, as one in the other 96% always did. In a run whose energy is not watched, it is missed.

`SBX_SEARCH="0 200" ctest -V -R flips_test` flips one of the top 18 bits just as a step begins. Of 400, the watch caught 180. It missed 120 that left the result within the tolerance, and 100 that did not, by 18 times at worst.
So of such flips at random times, about 25% now spoil a result, where 24% did.

A flip in an input lasts, so it is still caught: after the next body, or before the next save.
