# Seating machines by speed, and cutting their boxes to fit

## The problem

On 128 one-core virtual machines, a machine's own work and transport took 77, 161 and 409 ms a step: the least, the median and the most. The step took 415.
On 32 they took 75, 112 and 208, and two stretches of steps correlated by 0.93. So one sound machine sets the step, and stays the same for a while. The aim was 1.5 times the median.

[An earlier try](uneven-work.md) gave up, since a thickness belongs to a whole row. Sorting answers that: the slowest machines share one row, and the slowest of each row one column.

**[On 128 machines](#on-128-machines) the first version missed that aim.** The other figures are of one busy host, of a replay and of simulations.

## The design

| Choice | Why | What lost, on paper unless it has a figure |
| --- | --- | --- |
| Boxes move among the ranks, and ranks stay on their machines | `decompose` alone does it, under any launcher | An order of members in the launcher's vote |
| The ranks test the speeds in `decompose`, and start again at once if spares pay | It knows the job's size and settings, and uses the real transforms | A test in each node before the vote. It saves one start of MPI, but nodes on one host would choose spares by noise, in every job |
| The client asks for it | `Bytes` that hold a share of the grid cannot move, and a resume would be refused | On by default |
| Busy time is wall time outside sbx's waits | Up to 27% of a core was stolen | CPU time |
| Ranks mark the ticks at which they wait, and a machine's marks are joined | Ranks on one core count each other's slices | A sum or a mean of their times |
| A slow machine becomes the last spare | It is sound | Draining it. That stays for a job that is to shrink, and for a bad link |
| The vote records who stands in for whom | Spares filled empty seats in order, so one more loss moved several to boxes that were cut for others | |
| The cuts are noted in the stores | A restart or the next shot keeps its boxes, and so its prices and certificates | Testing anew at each start |
| Only under `auto` | Cuts change a lossy run's bits, and so does a restart from a rounded checkpoint | |

Of a machine's time, half of its transport and 5% of all count as fixed. The rest follows 0.75 of the area and 0.125 of each side. Those shares come from the
[mesh's cost model](mesh-choice.md) and are not fitted. The thicknesses minimise the sum of the times' twelfth powers, by dynamic programming, one axis at a time.

Two machines that leave together may hold both copies of a piece. So the manifest of the last save decides which may go.

## How much a quick machine may grow

Exact steps wait for the links, and so for the largest box. These are means of 20 draws of 128 machines, with a spread of 0.33 in the logarithm and speeds known to 9%:

| Largest box, over an even one | 1 | 1.06 | 1.12 | 1.17 | **1.25** | 1.38 |
| --- | --- | --- | --- | --- | --- | --- |
| Slowest machine, over the median | 2.30 | 1.72 | 1.59 | 1.49 | **1.42** | 1.37 |
| The same for 992 machines | 2.90 | 1.81 | 1.66 | 1.59 | **1.55** | 1.52 |

The limit was 1.4 at first, and is now 1.3. A search for the least growth within 4% of the best gave boxes of 1.19 to 1.33, for five times the work, and was dropped.
**A short job can still lose in all.** On 32 machines the checks and the end took some 200 s. A quarter more of that is 50 s, and 500 steps gain 20.

## What each part gains

`seating_test` simulates whole jobs of 6,000 steps. Readings vary by 10%, the work follows another law than the model's, the speed test sees only a part of each difference, and a restart costs 25 s.
Exact steps are left out. The figures are the job's time in steps of the median machine, as means of four seeds.

| | 128 machines | 992 |
| --- | --- | --- |
| Even boxes | 2.39 | 2.89 |
| Eight spares alone | 1.96 | 2.66 |
| Cuts alone | 1.61 | 1.78 |
| Cuts alone, by one restart, if the test sees nothing | 1.57 | 1.85 |
| Both | 1.52 | 1.71 |
| Both, in 400 steps with four spares | 1.61 | |

So with noise and restarts counted, **the simulated jobs miss the aim.** With speeds known exactly, the slowest machine takes 1.27 and 1.45 times the median.

A replay of the 32 real machines took speeds from 35 steps and judged the next 40, with the limit of 1.4. The model gave the times on other boxes.

| Speeds from | Slowest machine, ms | Median |
| --- | --- | --- |
| None: even boxes | 195 | 107 |
| Work and transport | 151 | 111 |
| The cosines and the update alone, as in the speed test | 158 | 109 |
| The same, to the power 0.75 | 155 | 110 |

Those two stages correlated with the whole by 0.94, with a slope of 0.74 in the logarithm. So the speed test takes that power.

`python3 -m bench.unequal` has eight machines on seven cores, at 100 MB/s. The host's other cores had a load of up to 110. Every answer was checked, and was at 0.06 of its limit.

| Run | Median step, ms: even, fitted | Checks, s | Whole run, s |
| --- | --- | --- | --- |
| Transposes, one rank a machine, limit 1.4 | 30.1, 27.9 | 27, 35 | **78, 83** |
| FFTs, `--ranks 4 --periods 4 3 1 --steps 1000`, limit 1.4 | 47.4, 39.5 | 40, 30 | 96, 80 |
| The same, limit 1.3, in the other order | 39.3, 26.4 | 25, 19 | 72, 53 |
| A second fitted run after those, with a spare | 42.1 | 28 | **81** |

In the last row the test read the slow machines as only 1.3 times slower, and took no spare. The host's noise is as large as these gains, so single runs show little.
In the second row the step went from 1.96 times the median machine's time to 1.36 and 1.53, in the last two readings. But that median grew from 25 to 29 ms, since a quarter of the machines were slow.

One of four machines was also throttled to half its speed during a run. The job restarted on other cuts after some 25 s, in two runs. Its steps fell from about 49 ms to 28, and from 29 to 15, where 17 was predicted.
With even boxes, two of six machines were throttled so. Spares took both seats at one restart, and the steps fell from 26 ms to 15.

## When a restart pays

A gain must show in the readings of some 24 s, and must pay twice within 20 times as long as it has lasted. A restart is judged by the step over the median machine's time, since
the step itself changes as the field fills. After two that have not paid, the job makes no more.

| Wrong guess | What happened |
| --- | --- |
| One reading that promises a gain is a reason to look closer | Cuts that are fitted to one reading's noise always promise one. The closer look now ends once its readings disagree |
| Every reading must show the gain | On the busy host a throttled machine kept its box for 200 s, since some other machine spoiled one reading of each row. The worst one is now left out |

## On 128 machines

Two runs of 400 and 700 steps had cuts from the speed test, which promised a slowest machine at 1.07 and 1.12 times the median. The readings gave 1.6 to 2.8 and 1.6 to 2.3,
and late steps took 3 times the median's time. In the second, one machine was slowed on purpose near step 110 of the last start.

| In the last 100 steps, 6 and 12 minutes after the test | First run | Second |
| --- | --- | --- |
| Mean work of machines with thin boxes, and with thick ones, ms | 61, 98 | 73, 120 |
| Slope of the coding's cost for each cell against the box's size, in logarithms. A true test would give about -1 | 0.01 | -0.36 |

Machines of one name correlated by -0.03 between the two runs, some 18 minutes apart. So the wrong guess was that speeds last. They do for a minute, which is all that the replay had shown.
The test may also be wrong in itself, if a machine's ranks do not take it at the same time. These runs cannot tell. Either way the cuts gave thick boxes to machines that were then slow.

A start now believes only the fourth root of what the test shows. So it cuts only for gross differences, and takes spares in at once only for a machine that is some six times slower. **That has not run on the cluster,**
and the first starts in the tables above had the full trust. Restarts on measured work are unchanged. None paid in those runs, with under 600 steps left and 42 s for a restart.
Where speeds change by the minute, work must move without a restart, and nothing here does that.

## One loud corner

`uneven` by FFTs, on 8 machines. The bytes are the busiest machine's in each step, with one rank each. The times are single runs with two ranks each, at 25 MB/s. Their verdicts held, but they were not compared with exact runs.

| Shots | kB a step, 1,300 to 1,750 | 2,550 steps, s |
| --- | --- | --- |
| Twenty in one corner | 167 | 33.2 |
| The same twenty, spread out | 154 | 32.9 |
| Four at once in a periodic box | 135 | 33.7 |

So by its bytes the corner keeps 92% of the gain, or 81% against the evenest field, which was 66% before the star. Seating has no part in that: this job is too small for it.
Where a loud machine's work sets the step, a restart would treat it as slow and move it, which does not help. The limit on futile restarts ends that. Cuts by place were not built.

## A link with more delay

The benchmark now also takes the shortest of its pings. A relay in user space added 3 ms to one machine's round trips, and steps of 1.0 ms took 5 to 8. A spare replaced it after 25 s, and they took 1.0 again.
Throttled processors answer pings late too, and one fault scenario then named the link, so a delay counts only on a machine whose processors are sound.
