# The audit of the traces, where one mode has all the error

A hostile search found 7 misses in 5,548 runs, and the aim was under one in a thousand. The audit now draws again where it is in doubt.

## The problem

The audit holds a trace against one other draw of the noise. If one mode has all the error, each draw is little more than one Gaussian number, and the audit's can be near 0 where the run's is not.
A NumPy model of the rule had its bound too low in about a tenth of the worst-placed draws. No real run had shown that.

## The search

`tests/accuracy/one_mode_search.py` runs the real library on two ranks, on sheets of 320 to 1,280 masses, for 80 to 600 steps. Each sheet has a free body, a weakly tethered one, a light resonant node or a light patch.
A first run shows the noise. The only receiver then goes where that errs most, and its signal is scaled to put the error at 1.05 to 2 limits. Where a sheet's own waves are too loud for that, the run is not *aimed*.

```
mpirun -n 1 env SBX_MACHINE=a python3 -m tests.accuracy.one_mode_search 0 100 : \
       -n 1 env SBX_MACHINE=b python3 -m tests.accuracy.one_mode_search 0 100
```

| Build | Seeds | Runs | Aimed | One pass | Two | Exact | Ended well, over the limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 0 to 3599 | 3,600 | 2,315 | 391 | 3,187 | 22 | 5 |
| 15678d87 | From 3600, 4400 and 5200, until time ran out | 1,948 | 1,230 | 182 | 1,754 | 12 | 2 |

That is 1.3 in a thousand, or 2.0 of the aimed runs. A user's run is not aimed, so these are no rates for real work. None of the 2,003 others missed.

| Seed | Part | Error over the limit | With a margin of 256 for drift |
| --- | --- | --- | --- |
| 1180 | Free | 1.47 | 0.18 |
| 1196 | Free | 1.07 | 0.06 |
| 1473 | Tethered | 1.22 | 0.10 |
| 2057 | Tethered | 1.23 | 0.04 |
| 2308 | Free | 1.19 | 0.02 |
| 4657 | Tethered | 1.49 | 1.49 |
| 4828 | Free | 1.04, in a second pass | 0.06 |

In the four whose errors I looked at, the body drifts one way for nearly the whole run. No resonant node or light patch missed. Long runs, several receivers, restarts and the verdict's own draw were not searched.

## Options

| Option | Result |
| --- | --- |
| `kLuck` from 4 to 16 where receivers are alike | My first guess. It caught one of the three misses that I tried, since the bound on a drift is mostly `kSlowLuck`'s |
| `kSlowLuck` from 64 to 256 | It catches six of the seven. But of 37 sound runs that had needed one pass, 11 took two. `test_traces` and `test_acoustic` pass. It was chosen after three of these misses, and has met no fresh seeds and no workload, so it is not in |
| Draws that are not Gaussian | Not built. A mode sums thousands of values over hundreds of steps, so its amplitude is Gaussian whatever they are. An exact answer needs the step's transpose |
| The real trace's own slow band | Not built for this. These runs have 80 to 600 steps, which is too few to tell a drift from the signal |
| **More draws, where the first passes by no wide margin** | Chosen |

## The rule

A margin four times as wide only halves the tail of one Gaussian number, and it costs sound runs a second pass. So the wide margin only decides whether to draw again, and failing needs what it did before.
The factors are on the mean of the draws so far.

| After | It passes with these on the squares, the slow part, and the highest slow part | It fails unless it bears |
| --- | --- | --- |
| One draw | 16, 64, 256 | 4, 64, 0, as in 0.6 |
| Two | 6, 64, 24 | 4, 32, 0 |
| Three | 4, 32, 0 | The same |

- A drift is the integral of a random walk. Its last value is one Gaussian number, but its *whole path* is seldom small: the odds fall as `exp(-c / share^(1/3))`. So the wide margin is on the highest stretch. That also holds where the schedule puts all the weight on a few ages.
- The squares get a wider margin too, since seed 4657 is a body that swings, and has little slow part.
- In the sum over all traces, the extra margin counts by the square of how alike the receivers are. A spread of receivers pays almost nothing.
- I chose the numbers from those tails, before any run, and did not change them afterwards.
- The age counts on through the draws, so the stored audit kept its format. A restart's error is drawn anew as well.

My first version aimed a second pass as before, by the narrow margin. That pass then needed more draws, and failed on them: 2.8% of the runs ended exact, against 0.6%. It now aims by the wide one.

## The result

All seven seeds now take a second pass, or end exact. `test_traces` keeps three of them.

| Build | Fresh seeds, from | Runs | Aimed | One pass | Two | Exact | Ended well, over the limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first version | 100000, 102000, 104000, 106000 | 1,797 | 1,127 | 185 | 1,563 | 49 | 0 |
| Aimed by the wide margin | 110000, 112000, 114000, 116000, 120000 | 1,280 | 811 | 137 | 1,121 | 22 | 0 |

That is no miss in 3,077 runs, and the largest error was 0.44 of its limit. 10.5% took one pass, against 10.3% before, so sound runs have no more second passes. They may take three draws, though.
1.7% still end exact.

## A hole that the search did not show

`tests/accuracy/audit_model.py` puts the limit in the worst place for each of 10,000 pairs of draws. There a strong drift still got under the bound in 3.6% of them, against 15.7% with 0.6.
Nearly all of that was in the first readings, which end the audit at once if they pass. At age 32 the highest stretch is the only one, and so is one Gaussian number.

| Margin on the slow part to come | Under the truth at age 32 | 64 | 96 | 200 | At the end |
| --- | --- | --- | --- | --- | --- |
| 320 | 5.4% | 1.8% | 0.9% | 0.45% | 0.04% |
| 1,024 | 3.1% | 0.6% | 0.2% | 0.07% | 0.04% |
| 4,096 | 1.6% | 0.12% | 0.03% | None | 0.04% |

Those are for a drift alone. The margin is now `64 + 1024 (1 + (128 / age)^4)`. It costs a lone receiver some tens of steps. In the sum over traces it counts by how alike they are, and not by the square of that: an unlucky draw of a drift also makes them look unalike.
[reading-the-real-traces.md](reading-the-real-traces.md) has the model's results with it.
