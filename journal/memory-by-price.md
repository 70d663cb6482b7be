# Plain plans: memory by its price, and fewer dear energies

## The problem

At 25 MB/s, `bench/elastic` with its own FFTs and an FFTW-MPI program were to be 1.3 times as quick as with 0.4. The stage log of each step, and a dump of each group's filter, showed three things.

- A blocking exchange waits for its louder direction. With 31 bits of history a value, that took 4.6 to 4.9 bits where the other took 3.9. With 22 they took 6.2 and 4.1, and with 40, 4.5 and 3.9.
- The elastic solver's energy takes exact exchanges, with the bytes of 3.6 lossy steps.
- The FFTW program's energy took 40 ms in every 32nd step of 5. Its transposes go past the run, so it had counted as cheap.

The floor is 3.4 to 4.2 bits, which twelve exact steps of history and an ideal entropy coder reach in NumPy. The codec with unlimited memory takes 4.3.

## Options

We recorded 24 blocks of `elastic --side 56` for 300 steps, and replayed them. These are the late bits a value: the mean, and that of each exchange's louder direction.

| Bits of history a value | 16 | 22 | 31 | Unlimited |
| --- | --- | --- | --- | --- |
| Even shares | 6.55, 7.01 | 5.57, 5.91 | 4.64, 4.77 | 4.29, 4.34 |
| **Shares by price** | 6.53, 6.79 | 5.51, 5.62 | 4.60, 4.66 | The same |
| Also shaped noise in blocks with a learned reading | 6.08, 6.33 | 4.90, 5.01 | 4.26, 4.33 | 4.12, 4.18 |

**Shares by price.** Each payload says what more memory would have saved it. Two ranks hold the histories of all chunks between them, so both move memory alike, with no message.
The table has a share moving by 8% for an octave of price. At 5% it was as good. At 15% a real run lost 3%, so it is 6%. The peak rose from 32.9 to 33.4 MB, since quiet chunks had left some of the allowance unused.

**Shaping was a wrong guess.** The replay promised 7 to 11%. A real run gained 1%, from 4.45 to 4.40 bits, and the FFTW program lost 2%. We think that the louder noise
reaches the step's later exchanges, which cannot predict it, and which a replay leaves out. Its prices also take three times the test steps. It was three lines behind a switch, and was not kept.

**Sending directly,** by `SBX_COMBINE=0`, took 57.0 ms against 55.2 with two ranks a machine.

## Results

Four machines of the rig at 25 MB/s a rank, on eight cores that were kept free on a busy host. The elastic errors were 0.87 to 0.88 of their limit. The FFTW program's L2 error was 2.1e-5, and 2.2e-5 with 0.4.

| | `elastic --side 64`, 400 steps: late step, ms | Its bits over the whole run | `fftw_run_float32 78 600`: s without the checks | With them |
| --- | --- | --- | --- | --- |
| 0.4 | 50.2, 47.8 | 5.72 | 7.6, 7.3, 7.7, 7.3 | 12.0, 11.7, 12.1, 11.4 |
| Before these changes | 41.0 | 5.28 | 5.5 | 9.9 |
| The gap between dear reports doubles while the energy is steady | 41.2 | 5.03 | | |
| And shares by price | 41.3 | 4.99 | 5.3, 5.2 | 9.6, 9.2 |
| And the preload library's calls make an energy dear | 38.0, 39.9 | 4.98 | 4.5, 4.2, 4.3 | 8.3, 8.0, 8.2 |

The last row has other changes of the same hour too, and its own change does nothing for the elastic solver. The first two changes' gain in time is within the noise.

**FFTW-MPI gains 1.6 to 1.85 times in its steps, and 1.4 to 1.5 in all. The elastic solver misses, at 1.2 to 1.26.**
With two ranks a machine and a side of 88 it gained nothing: 55.2 and 61.0 ms against 57.7. There the solver takes 22 ms, the codec 10 and the link 26, and they hardly overlap.

### Why it stays short

That case was timed again, for 300 steps. Every error was 0.87 to 0.88 of its limit. Times are late steps, in ms.

| Side | Step | The solver's own | The busiest rank's link |
| --- | --- | --- | --- |
| 0.4 | 56.4, 54.8 | | |
| This version, in turn with it | 52.6, 49.0 | 21.8, 20.7 | 25.7 |
| Sent directly, with no relay | 49.0 | 20.6 | 25.7 |
| With 100 MB for histories, at a quicker moment of the host | 45.7 | 17.0 | 23.9 |

The gain is 1.07 to 1.12, and 1.3 needs about 42 ms. The solver's exchanges block, so its own time and the link's add, to 46 or 47. The step is within 11% of that, so sending each tile as it is coded
cannot reach the target, and was not built. That takes a sixth fewer bytes as well. Unlimited memory saves 7% of the busiest rank's, shaping 1%, and [smaller chunks](plain-plans.md#why-the-times-add) cost 4% more.

## `auto` with no cap

`sbx-wave` by `"fft"` on 216 x 216 x 108 and four machines, twelve turns each. `auto` stayed raw. The median of the runs' mean steps was 16.0 ms on both sides, in a scatter of 12 to 25.
Three earlier turns gave 17.9 to 19.4 against raw's 12.1 to 19.4. That cannot resolve 3%. The stage clock can see what `auto` adds in waits for sums, which is 0.01 ms a step.
