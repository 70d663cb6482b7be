# A long run's audit reads the real traces

Written by a model. The code is `share_by_real_traces` in `src/verify/traces/noise_run.cpp`, and `bands.cpp`.

## The problem

[The run of the noise](running-the-noise.md) charges all later ages the grid's largest value, growing as the cube of the age. That value is 30 to 70 times a receiver's own level, and the real growth is linear.
So in a closed box it ended at 28 to 48% of the run, however long that was, though the true error was a twentieth of its limit. It was the largest part of a long run's overhead.

## The design

The real run was a run of the noise too, of full length. A linear step makes no frequency that its sources lack, so outside their band a recorded trace is its own error. In a trial on five closed boxes, the two matched to two digits above 1/16 cycle a step.

A receiver may be charged the sum of four terms in place of the cube. It must first pass a gate: by half the age, it heard 1/16 of the grid's mean level. Others keep the cube.

| Term | Covers |
| --- | --- |
| Its own level, growing as the square, with the margins of what was heard | A pocket that is filling |
| 8 times a loud place, growing by the power that the grid shows | Rods, and slow media |
| 8 times its recorded high band, over that band's share of the noise | Late arrivals, and light media |
| 256 times its recorded low band, after the first quarter of the run | Drift, and very slow modes |

The premise is that growth inside the signal's band also shows in one of these. Like the cube, it is not proved.

- **The filters are causal.** A trace starts from rest, so a causal filter leaks nothing, however loud the trace is at its end. The trial used a window for the low band. That hides the end, where a drift is largest, and it needed a margin of 1,024 and a model of the schedule.
- **The low cutoff is `1 / sqrt(steps * age)`.** A mode of frequency `w` grows by the cube until it turns, and then linearly, at `1.5 / (w age)^2` times the young slope. Above that cutoff the square covers this a hundred times over. The trial's band, two cycles in the run, left a gap there.
- **One high band for each receiver:** the highest that holds an eighth of its noise. The trial took the best of 25, which costs 25 times the filtering, and is biased low.
- **Each rank filters its own traces,** segment by segment, and only once the first two terms would pass. After a restart on other boxes, the old owners send theirs.
- **A checkpoint holds the first samples of the noise** (format 2), up to half of the run. A resumed audit ends as early as an unbroken one.

## My wrong guess

I first counted the low band from step 0. It was then the same at every receiver, and 30 times the other terms, and the audit ended no earlier. The source moves the field's mean by the double integral of its wavelet, which is a pulse with a flat spectrum.
A drift has under 1% of its squares in the first quarter of a run, so that no longer counts.

## What lost

The first three rows are from the trial's model.

| Option | Why not |
| --- | --- |
| Linear growth, with no real trace | It is under the truth for 92% of the pairs of draws in a light medium, and 83% with a drift |
| Bounding the drift from the short run alone | It raised the misses. One draw of a drift needs a margin of thousands |
| Passivity | It needs the hottest mode, and so the step's transpose |
| Deleting the checks' own model of the traces (`listener.cpp`) | It still covers noise that entered on other boxes, in runs too short for this rule |

## By itself

`bench.overhead long --grid 64 64 16`, 50,000 steps: the audit took 390 steps. With the cube alone it had not passed at 11,038. The traces' error was 9.3e-5, against a limit of 2e-3.
At 96 x 96 x 32 it took 1.2 s of a run of 90.

## Is it weaker?

`tests/accuracy/audit_model.py` gives the share of 10,000 pairs of draws whose bound is ever under the true error, as if the limit lay in the worst place. It leaves out the second and third draws.

| Case | 0.6 | Now, with no early end | With it | If a part is left out |
| --- | --- | --- | --- | --- |
| Plain, shadow, light medium, rod, sponge, faint tether | None | None | None | |
| Slow medium | 0.31% | None | None | |
| Drift | 15.7% | 0.61% | 0.61% | 58% with no low band |
| Faint drift | 0.70% | None | None | |
| Tether | None | None | None | 0.23% with no low band |
| Pocket; at a higher frequency | 0.08%; 0.36% | None | None | 0.14% of the second with no own level |
| Far pocket | 3.6% | None | None | |
| Far pocket at a higher frequency | 10.1% | 1.8% | 1.8% | 11.4% with no gate, and 2.0% with no high band |

So the early end added no miss. No case needed the loud place. **The last row is the cube's own weak point:** a light resonant node that the noise reaches late. The bound is under the truth there by 1.9 times at most. No real run has shown it.

`tests/accuracy/long_run_search.py` takes the real library through 1,500 to 8,000 steps, with a receiver that hides its worst node behind an ordinary one. Of 265 runs, 111 had a first pass over the limit, and none ended so. 144 of them ran before the low band skipped the first quarter.
That is too few to show a rate of one in a thousand. [The short search](one-mode-in-the-audit.md) had no miss in 927 more runs with the early end.

## Why some audits are long

Two runs of 50,000 steps had audits of 30,000 steps and more. I found the log of one: a slab of 96 x 8 x 256 nodes, with a source of 20 Hz and three receivers. I printed each term of its bound at each reading.
**The receiver's own level, grown by the square, decides.** The two bands took under a fifth of the limit. So the audit ends at `2.6 (error / limit)^2` of the run for many receivers, and at up to 30 times that square for one.

| Run of 50,000 steps | Restarts' share of the error | The audit's steps |
| --- | --- | --- |
| 64 x 64 x 16 nodes, no restart | 0 | 390 |
| 64 x 64 x 32, with 1 restart; 6; 11 (`tests.faults.long_run`) | 2%; 16%; 18% | 950; 2,316; 2,895 |
| That slab, with 1 | 1% | 11,038, the last reading before a quarter of the run |

The rule was tried only up to a quarter of the run. A run that just missed that fell back on the cube, which in the slab would have passed at about 27,000, and a run nearer its limit then draws up to three times. That cliff is my explanation of the 30,000; I did not see that run's figures.
The rule now holds until half of the run. The model's shares in the table above are the same with that, in every case.

What remains is the price of the margins, and is the known issue `audit_as_long_as_the_run`.

| Not built | Why not |
| --- | --- |
| Spend less | A quarter of the budget costs a long run about a quarter more bytes |
| Grow a restart's error by one power less, as the physics allows | A receiver's level does not say which part is the restart's |
| Feed that error in by steps, at four times its size, so that it grows as the noise does | Sound, and it would save about 3% of the steps after many restarts. But each helping is two round trips of the whole state through the codec |

## The cube was no bound

A tester's receiver heard a closed box through three weakly coupled resonators. Each link adds 2 to the power of the age, so the audit ended at its first readings, with the trace up to 17 times over its limit. Before this work it was 36 times.
Each array's largest value now grows by the power that the array has shown since half the age, plus 1, if that is over 3. A box shows 1 and a rod 2, so they pay nothing. The tester's three cases now take a second pass, and end at 0.22 to 0.36 of their limit.

I did not go by a receiver's own growth. Before the noise arrives that is as steep as can be, so no audit with a far receiver would end early.
What remains is such a chain at a few light nodes, inside an array whose other nodes are louder at first.

## Round-off where no run has any

The elastic example with a C-PML took 3,631 test steps for 1,200 real ones: 1,200 for the audit, 144 for a coda, 1,692 for the twin, and about 600 for the checks and looks.
We had planned one run of noise for the twin and the audit, since the audit could not end early. But the audit heard 18 times the true error at its worst receiver, so I looked for that first.

It added white round-off to every array. In a C-PML's memory, which is next to 0 where it fades most slowly, that is a lasting force. So is a stress in the vacuum. And the size of an array with no energy is arbitrary.

| Round-off, in 400 steps on 64 x 48 x 48 nodes | The audit's steps |
| --- | --- |
| White everywhere | 800 |
| None in pinned values | 800 |
| As much in each memory as before, in proportion to its values | 400 |
| The same share of each memory's values as of the others | 312 |
| **That, and none in a pinned value that is 0** | **128** |
| None at all, for comparison | 64 |

At the default size, 1,200 real steps now take 2,651 test steps, or 2.2 for each: 1,546 for the verdict, and about 500 for the audit. The aim of 1.5 is missed. The twin alone needs 1.25, [and a shorter one lost](searching-the-twin.md#a-short-twin-which-lost).

A value that is 0, and that no step reaches, has the same bits in both runs. A memory rounds by its own size. So nothing that a run could have is left out, and this is how the twin has always made its round-off.
The short search had no miss in 118 more runs with this, of which 70 were over in their first pass, and the long one none in 52, with 19 over. Their sheets have no memories, so they show only that the rest is as it was.
An array with no energy that the steps fill gets at least what it got before, unless its unit had made that far too much.

The checks' listener also kicked the mean and the shortest wave, for 12 to 24 steps of each first start. Only a run that had moved to other boxes used that, beside the run of the noise, which shows both modes on any boxes. It is deleted.

### Both cuts, put to the test

Neither had met a search, so `tests/accuracy/rounding_search.py` aims float32 sheets at them, by 0.6 and by this version.

| Family | Missed by 0.6, of those over | With the cuts | Now |
| --- | --- | --- | --- |
| An output that sums the steps | 2 of 59 | 1 of 18 | 0 of 43 |
| A memory that carries force | 6 of 80 | **4 of 28** | 0 of 55 |
| A free body, and a restart on other boxes | 3 of 56 | 1 of 19 | 0 of 38 |
| The limit of stability, and such a restart | 0 of 28 | 0 of 9 | 0 of 23 |

**"Nothing that a run could have is left out" was wrong.** Every miss in the first two rows had a constant of over 2,000 in its array. A memory rounds by its *real* size, and the run of the noise has none of that. 0.6's white round-off caught some by the accident of a unit.
The audit now also rounds such arrays by the values of the last real state, which it reads back in every eighth step. A C-PML's memory is small where it is small in the run, so that adds no lasting force. The elastic example's audit took about 130 steps more.

The deleted kicks made no difference: on the same 58 seeds both versions missed the same one. That miss has another cause. The body lay in a block that crossed machines before the restart, and in a rank's own block after it, so the audit gave it no noise at all.

| Option | Why not, or why |
| --- | --- |
| White noise in the state, after any move | It kicks the field's mean, which no exchange does. Sound runs would fail for that drift |
| Let each start's listener note a drift | It sees one Gaussian number, and only of a small body |
| **After a move, test noise goes into the local blocks too** | It is the noise that any boxes could have had. It covers plain plans, but not the star, whose noise enters at its cuts |

## Not built: one run of noise for the twin and the audit

With that audit, one run for both would save 0.3 to 0.4 times the run's steps, and only in a lone run: a later shot takes no twin.

| Option | Why not |
| --- | --- |
| The receivers listen to the twin's kick | One kick gives a mode one Gaussian number. That needs a margin of about 10^5 |
| They listen to the twin, and count only its steady noise of 2% | That is sound, since the kick only adds. But it needs 60 times the audit's room |
| They listen only after the kick has faded, since steady noise only grows | Sound too, and the twin stays as it is. The verdict would have to come first, and keep the audit's sums through a restart |
| The audit's last state goes on as the twin | Sound with wide room. It saves the same, and has to hand a test state from one stored item to another |
| The twin gets the audit's full drive as well | That raises the floor under which the twin sees no rebound. It cannot be subtracted, since test noise is as loud as shaped noise, and so has more energy than is booked |
| The twin's level is read as the slope of the audit's energy | The most promising. The slope has the kick's mean, and a growing mode has the same odds in it. But its scatter is `5.6 sqrt(energy / modes)`, so it needs a million modes. I had no time for a hostile search at that size, and so left it out |
