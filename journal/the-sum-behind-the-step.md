# The sum behind the step

## The problem

[The cap on a block](the-cap-on-a-block.md) goes by an rms over all ranks. In 0.6 each lossy use of an operator read its inputs once more, in scalar code, summed the squares over all ranks, and only then began to send.
So every step had a barrier with an idle link on both sides. A simulation put that at 80 ms of a step on 1,000 machines. On 4 x 2 ranks of one busy host, a rank waited 13 ms for it in a step of 79, and the read took 2.

Forecasts had been tried and dropped, since a standing wave beats any of them near its zeros. But that only shows that a forecast cannot be *trusted*.

## The design

Blocks are coded by a forecast. The true sum travels meanwhile, and is awaited just before the results are delivered. If it is under the forecast, nothing is delivered, and the use is taken again by the true value.

- The client's inputs are untouched until the results are delivered, so the second try starts from them and needs no memory.
- The first try is neither counted nor charged. Its bytes stay in the traffic, and its plans lose their histories. `SBX_HISTORY` marks it as `withdrawn`.
- The forecast is the last rms, less three times its largest recent change and 0.1%. If that change is over 1%, there is none, and the use waits for the sum as before. So a swinging field keeps its bits, and is not taken twice.
- Every choice follows from sums that have the same bits on all ranks, so no bit depends on who is late. Forecasts live and die with the histories, and test steps neither use nor change them.

| Choice | Options | Why |
| --- | --- | --- |
| Where the squares are summed | In the pass along z; **after a band's cosines, while it is in the cache** | The cap also goes by the rms of what is *sent*, and hubs share a band by its cosines. The pass along z sees only the field's rms. The sum takes 0.4% of a step here, where the old read took 2.3% |
| An early sum of the bands that leave whole, as a lower bound | Not built | Each round has a band or two of which a part stays. On 4 x 4 that is most of them, and the bound would cost bits or need a second sum |
| Their precision | `float`, as in the prototype; **`double`** | A field of 1e-23 or 1e20 must keep its cap. It costs two conversions a vector |
| When the sum starts | **After a rank's last cosines.** A rank that would wait takes later bands' cosines early | With a single round, as on large meshes, that is near the start of the exchange. The slowest rank has the total long before it needs it |
| The tree | MPI's; **`comm::Sum`** | Two hops up to 33 machines, and four up to 1,057. It is checksummed |
| The test | The largest declared bound against the true cap; **the forecast against the true rms** | It needs no maximum over the ranks. It may take a use again whose blocks were in fact under the cap |
| The second try | Exact; **lossy** | An exact step takes about twenty times the bytes |

A use with no forecast now takes all its cosines before the sum, in place of the read. So there is one way to measure, and the early transform along one axis is gone.

## What went wrong

- The first version took back only the star's own plans. But bricks become pencils by a plan of their own, inside the pass along z, and its second start would have counted as a new use. `Exchanger::attempt` now takes back whatever was started.
- With the comparison taken out, the test's field that falls by 1,024 gave 115 times the error of the step before.

## Results

All are by `"fft"` under `compress = "always"`, with a machine for each rank. The host was busy.

| `lab_pencils` cut to 384 x 192 x 256, on 4 x 2 ranks at 25 MB/s; one run each | Before | After |
| --- | --- | --- |
| Median wait for sums, ms | 13.1 | Under 0.01 |
| Median of other waits | 1.0 | 3.8 |
| kB a rank and step | 490 | 490 |
| Error over its limit | 0.62 | 0.62 |

Part of the wait has only moved, since unequal ranks still wait for their rows. Three runs of 0.6 on 2 x 2 are in [the step against its floors](the-step-against-its-floors.md). **The gain on many machines was not measured.**

| On 2 x 2 ranks | Capped uses with a forecast | Taken again | State's error |
| --- | --- | --- | --- |
| A shot with a sponge, 128 x 96 x 64, 3,000 steps | 98% of the first 2,000 | 0 | 6.2e-7 |
| Four shots in a closed box, 96 x 96 x 64, 3,000 steps | 98% of the first 2,000 | 0 | 1.6e-4 |
| One shot in a closed box whose speed varies by 0.5%, 48 x 48 x 32, a real 50,000 steps | 30% | 0 | 7.3e-4 |

The last box is so small that its rms swings by over 1% a step.

No real run took a use again, so a scratch build made every 37th forecast 100 times too high. Three runs of 700 steps each withdrew 14 uses: on four machines, on two machines of two ranks, and by `Derivatives` with two threads asked for.
Withdrawn blocks had bounds up to 3.3e-3 of the rms, and those that were used at most 1.92e-4. The errors were 5.7e-4 to 6.0e-4, and no run went exact.

## A forecast that follows a trend

On 128 machines the sum blocked for 37% of a step between steps 120 and 150, where the cap begins. The first forecast took eight steps to come even in a steady field, and a smooth change of 1% a step had none.
Now two rules compete: that the rms stays, and that it changes as in the last step. The one that has missed less of late counts, from the fifth use on. An rms that swings smoothly by up to a tenth in a step always has a forecast, at most 12% too low.
Where there is none, a rank that codes nothing no longer polls for the sum, but sleeps with its mates.

**The wait for the sum was mostly another machine's lag.** We replayed the 128 machines' stage logs through a model of the step: two rounds, 10 ms a hop, and each machine's real times in each step. The real step took 270 ms.

| The replay | ms |
| --- | --- |
| With no sum at all | 275 |
| With a sum that takes 40 ms; 80; 120 | 275; 278; 291 |
| With that of 120 ms started before the cosines | 276 |
| With no sum, and hops of 0 ms; or eight rounds | 271; 270 |
| With the own share done in the waits | 275 |
| With a fifth less work on every machine | 221 |
| With the hubs' work dealt by speed | 231 |
| With equal machines, each with its own jitter | 214 |

A machine's row and column pass its lag on to all within two steps, so a bound that needs no sum would gain about 1%. We built none, and went for [less work](the-busiest-machine.md) and [the deal](hubs-by-speed.md).

## Not built

- A forecast for a swinging field, from its last few values as a sum of sines. Such fields are mostly in small boxes, where a sum is cheap.
- At round-off, an input whose first leg never gets noise has no forecast, so its operator waits for the sum.
