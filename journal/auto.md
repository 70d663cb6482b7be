# Choosing the level

## The problem

`auto` must never be over 3% slower than raw, and must settle within 100 steps when the link changes.
Trying a level is not free: at 25 MB/s a raw step costs ten compressed ones, and it drops a history
that takes about 30 steps to learn.

A link that gets *slower* shows at once. The hard case is one that gets faster. Compressed steps are
bound by the CPU at any rate from 25 MB/s up, so they look the same on all of them.

## One decision for all ranks

A rank cannot tell a slow link from a slow peer, since it waits for both. The rank that waits *least*
is waiting for no peer, so the ranks share their figures every 8 steps, without blocking. One slow link
makes every rank wait, and its own machine pays for the codec anyway, so a choice for each pair of
machines would gain nothing.

## Seeing a faster link

| Probe | Cost at 25 MB/s |
| --- | --- |
| Some raw steps | Not built: 90 ms a step, and the history |
| Pad one step in 48 until it is visibly delayed (commit 29882ac) | About 17 ms each: 3% of the run, and it set the p99 |
| **Rehearse the plan's traffic with 2 ms of zeros, every 72 steps** | About 3 ms each, by estimate: 0.4% |

Padding was tried first because it measures the real step. But it must hide under the codec's whole
time before it shows anything. The rehearsal read 22 to 37 MB/s on a link of 25, and 58 to 63 on one of
60. That is enough, since it only nominates a level and a trial decides.

An earlier version took the link's speed from raw steps' idle time. In a simulation with 20 ms of
latency it took that for a slow link, and lost 5.5% to hopeless trials. Now an empty rehearsal is timed
too, and subtracted.

## Mixing levels lost

The transform is bound by the CPU and the packed level by the link, so a mix of chunks should keep both
busy. Perfect overlap promised 25% at 60 MB/s. It was built, in eighths (commit ec943b2). Median late
step on `marmousi_closed`, one run each:

| Packed chunks | None | 1/8 | 2/8 | 4/8 | Its own choice |
| --- | --- | --- | --- | --- | --- |
| 25 MB/s | 10.9 ms | 12.8 | | | |
| 60 MB/s | 10.2 ms | | 11.1 | 13.3 | 12.7 |

A packed chunk is ten times as large, and near the balance the work and the link do not hide each
other: the steps fitted `sqrt(work^2 + link^2)`. The ten small rungs were also closer together than the
noise of a trial. The policy went back to three whole levels, with that formula as its model.

## A small plan hid the link

On a 48^3 grid over 24 machines, `auto` stayed raw at 25 MB/s while raw kept its links 84% busy. The rehearsal
was never larger than the plan, and these 17 kB fitted in the shaped link's burst of 18, so the link read as
infinitely fast. It now grows to at least 192 kB. The suite `shapes` found this when it got a case with small
blocks. With 16 machines on a Zen 3, that case then took 1.3 ms a step against raw's 3.4.

## Never 3% slower than raw

On an uncapped rig, TCP costs so much CPU that packed and raw are within the noise of each other. Raw
therefore gets the benefit of the doubt: a run starts raw unless the model promises twice the speed,
raw is tried whenever the model puts it within 25%, and another level must beat it by 3%. An earlier
version, which started at whatever the model liked best, was 0.68 to 1.16 times as fast as raw on a
slower host with fast links.

Single runs with no cap then gave 0.96x on `rough` and 0.95x on `long_run`. Fifteen pairs of each on a quiet
Zen 3 gave these mean steps, in ms. Single runs of one side differ by up to 30%.

| Workload | Before: raw | `auto` | Faster | At 14a8380: raw | `auto` | Faster |
| --- | --- | --- | --- | --- | --- | --- |
| `rough` | 8.39 | 7.56 | 1.11 | 8.45 | 7.81 | 1.08 |
| `long_run` | 0.740 | 0.771 | 0.96 | 0.728 | 0.741 | 0.98 |

So `rough` was noise: `auto` packs there, which spares TCP. `long_run` was real. Its step times, averaged by
their place in the round, and the log of rounds gave the causes:

| Suspect | Finding |
| --- | --- |
| Sharing figures, and timing the link | Guilty. Every eighth step was 0.07 ms longer than raw's. On a busy host, 5 rounds in 37 were slow enough to have the link timed |
| Trials | Guilty on a busy host. A slow round spoiled the link's timing, and was the yardstick that the trial then beat |
| Lossy checkpoint | 4 ms more for the one save, or 0.5% of the window. Left alone |
| The ledger's sums and energy reports | Not separated from the first row |

A settled policy now skips two rounds in three. A round that is 15% slower than the last starts no trial
without a clear promise, and a link is never believed slower than a raw or packed step has just shown it to be.

Fifteen pairs were still too few. At commit 91852fa, 72 pairs of `long_run` gave 0.989 with a standard error of 0.008, in
turns with 18 pairs at 43e913d, which gave 0.95 with one of 0.02.

## Settling

Skipping rounds costs reaction time: a slower link was followed after about 12 steps, and now after up to 48.
A faster one is still looked for every 72 steps. `python3 -m bench.settling` measures both, changing the caps
just after a decision. On a host with more work than cores, trials were lost to noise, and the transform was
last seen 112 to 208 steps after three of six lifted caps.

The look for a faster link costs about 3 ms at 25 MB/s. That is 5% of `long_run` on a Zen 5, and sets its p99.
Skipping it while the link seems to set the step was rejected: that step is bound by the CPU as well, so it would
not change on a link where raw is twice as fast.

## Three pairs mislead

At the final code, medians of three pairs at 1,000 MB/s gave 0.83 on `uneven` and 0.94 on `low_contrast`. Ten more pairs of each
gave 1.07 and 1.08, with standard errors of 0.06 and 0.07. With no cap, `rough` gave 0.93 and then 0.94, although it sends raw
blocks; 13 pairs at `91852fa` had given 1.03. So it may lose a few percent, and we did not find where. The other five gave 1.02 to 1.04.

## One rule

The policy had grown to 18 constants: promises, rests, warm-ups, hiccups, and relief for a slow machine. Commit
9b71b1e replaced it: run what is expected to be quickest, let each switch correct the model, and let old
beliefs fade. It passes the same simulated worlds, less relief, with seven constants and the first guesses. Relief
had gained 13% on one workload and nothing on another; a slow machine is now replaced.

The simulation missed three things that real runs showed within the hour:

| Seen | Cause | Change |
| --- | --- | --- |
| Packed for ever at 25 MB/s: FFTW shrank 3.1x and not 4.3x, and the 3D FFT sent 9 bits on 16 machines | The first steps are exact, so the transform was measured at 0.92 of raw, and that faded by 2% in 24 steps | Only lossy steps teach. The transform is judged once its size has stopped falling, and is never believed larger than packed |
| A raw round on a starved link | The correction was a factor on the whole step, so a slow solver made raw look hopeful | It is a sum, and raw's benefit of the doubt covers only the exchange |
| Slow to go raw once the link was fast, in the simulation after that change | A correction from the slow link | A new link speed clears them |

Timing the link takes several round trips, so its period now grows until it costs 1%. The choice of layout had a
timer of its own, and now uses this one.

With no cap on a quiet 32-core host, three alternations of 600 steps: the median step of `auto` over raw's was 0.92 to 0.95
on `rough`, which packs, and 0.82 to 1.08 on `long_run`. The whole runs were 4 to 14% longer, mostly by the checks on the
solver, which take 1.2 s against 0.2 on `rough`. They could wait until the link is slow enough to compress.

## A price, and no trials

The rule above still compared one round's steps with another's, and rounds of one level differ by 10 to 30% on a shared host. So
we forced each level in turn, and asked what would have predicted the winner. Eight ranks on a busy host, one run each:

| Client | MB/s | Raw: step in ms | Packed | Transform | Work in ns a raw byte, and size: packed | Transform |
| --- | --- | --- | --- | --- | --- | --- |
| `sbx-wave`, 128^3, slabs | 100 | | 8.6 | 8.7 | 0.6 to 0.9, 0.37 | 1.3 to 2.0, 0.18 |
| | 200 | 12.3 | 11.4 | 10.9 | | |
| | 400 | 9.4 | 9.1 | 11.7 | | |
| | No cap | 7.6 | 8.0 | 15.6 | | |
| `bench/elastic`, 80^3, which blocks | 100 | | 35.6 | 31.1 | 0.5 to 1.0, 0.51 | 2.0 to 2.8, 0.24 |
| | 200 | 37.5 | 29.9 | 35.1 | | |
| | 400 | 31.1 | 29.1 | 38.2 | | |

Work plus 0.6 of the link's time picks the winner, or one within the noise. Lossy steps also spent 0.3 to 0.9 ns a byte outside
the codec, which the old model left out. The bias of each switch, its benefit of the doubt and its trial are gone. The rule has 8
figures of cost in `price.hpp`, and still needs a margin, a fading rate and the link timer's periods. So it is simpler, but has no fewer numbers.

| Tried in the simulated worlds | Result |
| --- | --- |
| One price for raw and coded bytes alike (31960b6) | Stayed raw on a 3x slower machine at 200 MB/s, and lost 32 to 42%. Nothing hides a raw byte's wait |
| Only coded bytes get 40% off | Packed data that does not shrink, and lost up to 5% to raw. The discount is now at most the codec's work |
| A blocking client with no lossy upkeep, at 1,000 MB/s | Stays raw, and loses 28%. **This is accepted:** no real solver had so little upkeep, and the test's blocking world has the least that we measured |
| One pace for all levels, in fixed proportions | Not built. The proportions differ by route, so it could swing between two levels |

In a real run one slow round then made the transform look dear, and cost its history. Work now counts as the lesser of two rounds.

The weak point is the link's timing. On a host with more work than cores, an uncapped link read as 300 to 550 MB/s. So `auto` packed,
paid for the checks, and six whole runs at 1,000 MB/s or with no cap were 12 to 30% slower than raw. The layout and the checks cannot be
taken back, so they now go by a link that is 1 ns a byte faster than it was read. That was not enough at a load of 85 on 32 cores:
four more runs all paid for the checks, and took 0.9 to 1.6 times as long as raw. A quiet host has not been timed.
In one of three runs of `bench/elastic` at 100 MB/s it ended packed, at 80 ms against 68.

Whole runs of `low_contrast`, 2,000 steps at 200 MB/s on a quiet 32-core host, took 20.4, 18.2 and 16.5 s, in turns with 17.9, 16.9 and
14.0 for version 0.1. That is 0.85 to 0.93 of its speed, before the codec's 16-bit stages. Their errors were not checked.

## The rule as built

`auto` runs the level that adds the least time to a step, on all ranks alike. A level costs its CPU time plus the time
that its bytes take on the link, less the part of that wait which the codec's work hides. The work and the size of each level
start as guesses, and are measured while it runs. A measurement then fades back to the guess, so a level that lost is tried again.

It decides every 24 steps, or 8 after a change, and changes to another codec only to gain 3% of a step.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Levels

| `compress` | Between machines | Within a machine |
| --- | --- | --- |
| `auto` | Whichever level is quickest | Raw |
| `always` | Transform. Two such runs give identical bits | Transform |
| `lossless` | Lossless | Raw |
| `off` | Raw | Raw |

[The codec's page](../docs/exchange-codec.md) describes the levels. `auto` measures the link and the codec, and chooses for all ranks alike:

| Link, MB/s a rank | The usual choice |
| --- | --- |
| Over 750 | Raw |
| 150 to 750 | Packed. But a run that is still exact starts its checks only under about 450 |
| Under 150 | Transform |

A use that may get no noise goes losslessly under 100 MB/s a rank, and raw otherwise.

`auto` decides again every 24 steps, and looks for a faster link about every 72. It looks for a slower one when steps slow down, or raw steps wait longer than the link explains. On a host with more work than cores, a fast
link can read as a slow one; set `compress` yourself there. With `SBX_AUTO_LOG=FILE`, rank 0 appends a JSON line for each
decision. `SBX_HISTORY` [records the blocks themselves](../docs/formats/history.md).

### The time budget

`time_budget_s` limits a rank's encoding time in one exchange. If the remaining chunks would not fit, the
next goes packed, if that fits, or else raw. One whose coding ends past the budget goes raw too. A bound is never loosened. Under `auto` the default is the time that raw bytes would
take on the link, judged over three exchanges. The other modes have no default.

### Memory

The transform predicts each block from its *history*, which both ends hold. The rank with the least memory sets the bytes a
value for all. `memory_bytes` defaults to twice the protected state, or the four largest arrays that plans send if that is
more, plus 5 MB. That keeps a usual spectral solver within 1.5 times the memory of its raw run with checkpoints. Each plan
in flight takes about 1 MB more.

Lossy uses share that memory evenly, so a solver with many transposes sends more bits. If you can, raise
`memory_bytes`: each further bit of history saves the loudest blocks of `bench/elastic` about 0.1 bit on the wire.

## Edge modes wait for their checks too

A run by `edges` was always lossy under `auto`, since its route differs from the exact one with no noise at all. On a fast link it paid for the prices, the sums, the audit and a twin, and saved nothing.
`examples/elastic` on 96 x 48 x 48 cells took 20.0 s for 100 steps, where `off` took 6.6. It is now weighed like any other method, and takes exact transposes until compression pays.

| 700 steps, four ranks, no cap, in turns on a busy host | Calls of the step | Seconds |
| --- | --- | --- |
| `off` | 971, 971, 971 | 18.6, 15.3, 14.0 |
| `auto` | 980, 971, 971 | 22.0, 14.5, 13.5 |

The host's noise is far over 3%, so the calls are the evidence. In the slow run of `auto`, busy cores had probably made the link read as slower.

`sbx-wave` by `edges` took 2,500 steps on 96 x 96 x 32 cells and two machines, once each way. With no cap, `off` took 6.23 s and `auto` 6.15, with the same traces. At 25 MB/s `auto` was lossy, and took 8.4 s.
When the cap came only after the first save, it changed to edge modes and took 8.7 s. The traces of those two were off by 2.3e-5 and 1.9e-5.

Test steps take the route that the run is expected to take when it starts. If they always went by edge modes, an exact run would hold both routes. If they never did, a run that becomes lossy would take its marks twice.
The rule now also counts 16 raw steps for the exact data of the looks, the sums and the verdict, so a very short run on a slow link stays exact.

## A late wavelet

A Ricker with a delay of four periods rises through float32's subnormal numbers. By `edges`, the ledger booked the route's bias from the first step, on the floor of that range. The first energy was far under it, so the run started over exactly.

| Option | Outcome |
| --- | --- |
| Exact steps until the run has energy | Not built. Every run by `edges` would plan the transposes for its first step |
| No charge while the energy is 0 | Not built. An energy that is summed in float stays 0 long after the routes differ |
| **Until there is energy, the operator looks at its input** | Chosen. Zeros go by edge modes and are not booked. Values under 2^-90 go exactly. It takes one reduction for each use in those steps |

With delays of 1.5, 3, 4 and 6 periods, the traffic now falls 27.6, 20.6, 21.7 and 24.3 times. With four it fell 1.3 times.

## A busy host makes a fast link read as slow

`sbx-wave` took 400 steps on 96 x 96 x 128 cells and four machines, by `auto` and `off` in three turns. The host had three times more work than cores, so these are the quickest whole runs and the slowest, in s.

| | `auto` | `off` |
| --- | --- | --- |
| `fft`, no cap | 3.73; 6.07 | 3.64; 4.02 |
| `fft`, 1,000 MB/s | 3.42; 5.48 | 3.72; 5.72 |
| `fft`, 400 MB/s | 3.71; 3.85 | 3.70; 4.44 |
| `edges`, no cap | 3.52; 10.47 | 5.55; 7.72 |
| `edges`, 1,000 MB/s | 3.31; 5.88 | 3.38; 4.14 |

The noise is far over 3%. In 14 of its 15 runs `auto` stayed raw. **In one it did not:** the run of 5.88 s paid 2.8 s for checks, where `off` takes 0.6, and its steps then gained only 1 ms of 5.
We took that for a hiccup in the link's two timings, and built up to ten of them, in "Time a link that reads as slow up to ten times". On that host, 23 of 60 readings of a 1 ns link were still over 4 ns, against 28 before. The load lasts longer than any cheap timing, so the change was taken out.
