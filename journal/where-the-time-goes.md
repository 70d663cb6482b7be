# Where the time goes at full size

## The questions

No version has run on more than 480 machines or 1,920 ranks, and the costs that grow with the job cannot be seen on fewer.

1. Does the main job start and end on 4,096 ranks, through a destroyed machine?
2. How far is it from the hardware's limit, and in which phases?
3. In each phase, are the machines busy, or waiting for a few slow ones, or for round trips?

We ask for 1,000 machines, which is the job's own size, and take the most that are offered.
**1,000 were refused, and 500 was the most.** So 480 machines had the 4,096 ranks, 8 or 9 on each one-core machine, and 20 were spares. Each had 25 MB/s and 10.75 million cells.

## Before the work on restarts and checks

This is one run at 74b6a636: `bench.scaling box 16 16 16 --shots signed` by `"fft"`, 400 steps with a save in every 100. One machine was destroyed at step 107.
The errors of its energy, its traces and its worst trace were 0.03, 0.05 and 0.10 of their limits. The cluster cost 309 core-hours, of which 67 went on starting it.

**It took 1,202 s. The limit is about 68 s, so it is 18 times the limit. A late step took 713 ms, where the limit is 145.**

| The limit | |
| --- | --- |
| A step's arithmetic, at the floor of 6.8 ns a cell that was counted for our own host | 73 ms |
| The same core also carries the step's 3.0 MB. Raw's best step spent 24 ms of kernel and tunnel on each MB | 72 ms |
| The link needs 120 ms for them, which can overlap both | |
| 400 such steps | 58 s |
| Four saves of 26 MB a machine, at about 1 s | 4 s |
| One loss: 5 s of silence, and seven steps again | 6 s |

The limit has no start and no proof in it, and takes all machines to be equal. A run of 50,000 steps would come near the late step's ratio, if nothing failed.

| Phase | s | Finished after, s: half; 90%; last | Busy, s: median; 90%; most | Computing, % | Kernel and sending, % | Stolen, % | Disk, % | Waiting: own link, % | Waiting: busier machines, % | Waiting: round trips, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Launch and set-up | 65 | 65.2; 65.2; 65.3 | 41; 46; 54 | 27 | 30 | 4 | 0 | 0 | 10 | 28 |
| First checks | 269 | 268.8; 268.8; 268.9 | 164; 188; 222 | 30 | 26 | 4 | 0 | 2 | 25 | 12 |
| 107 steps, with their looks and saves | 208 | | 105; 131; 170 | 22 | 23 | 5 | 0 | 4 | 39 | 7 |
| Restart, from the fault | 93 | 92.8; 92.9; 92.9 | 50; 58; 82 | 26 | 24 | 5 | 0 | 0 | 24 | 21 |
| The first step after it | 3 | | 1.4; 1.8; 3.0 | 17 | 22 | 4 | 0 | 5 | 19 | 32 |
| 188 plain steps | 147 | | 78; 96; 126 | 28 | 21 | 5 | 0 | 0 | 45 | 1 |
| The last 99 plain steps | 72 | | 34; 44; 69 | 27 | 17 | 5 | 0 | 0 | 52 | 0 |
| 12 steps with a look or a save | 133 | | 61; 74; 103 | 20 | 21 | 5 | 0 | 6 | 33 | 14 |
| Audit, verdict and results | 207 | 206.6; 206.7; 206.8 | 99; 124; 175 | 23 | 21 | 5 | 0 | 5 | 35 | 11 |

After the restart the typical step took 0.74 s, and the slowest 1% took 20 s or more. The longest took 36 s.

**How to read it.** Every phase ends in a collective, so all machines finish it together, and the tail shows as waiting. *Busy* is when a machine would have finished if it had never waited.
Each machine read its kernel's counters twice a second (`bench.machines`). *Computing* is the ranks' user time, with their polling. *Kernel and sending* is all other time on the core, with the tunnel that carries its packets.
Idle time counts as *own link* if that ran at over 0.7 of its rate in the same half second, or else as *busier machines* if any machine's core or link was full, or else as *round trips*.
The shares are means up to the 90% mark. The fault's time is known to about 3 s.

### Why the last ones were last

| A late plain step, ms | Computing | Kernel and sending | Stolen | kB sent | Ranks |
| --- | --- | --- | --- | --- | --- |
| The middle half of the machines | 193 | 122 | 25 | 3,305 | 8.6 |
| The busiest tenth | 228 | 158 | 112 | 3,311 | 8.5 |
| The busiest | 329 | 240 | 130 | 3,269 | 8 |

**They are slower machines.** They had no more bytes or ranks, and no fault. In each of 14 stretches of 20 steps, the busiest machine was busy for 87 to 99% of the step. It was the same one in eight stretches running.
Slowness lasts: a machine's time in one stretch has a correlation of 0.87 with the next, and 0.65 with the eighth after it.

Six raw steps on the same machines took 13 to 25 s, unchecked, where their bytes need 6.6. The busiest core was full in those too. Slabs would need 3.8, and earlier runs were held against that. So the late step is **5.3 times** as quick as raw's least bytes, and 18 times as quick as raw's best step.

### What we chose from it

1. **Set-up, checks and the restart are mostly busy,** so give them less to do. Each rank parses all 16,384 sources and makes their taps, the link is timed twice, and each step with whole blocks costs 10 s.
2. **A loss costs 93 s, and 65 more for the ten steps after it.** With a loss every 210 s the run would hardly advance, so this is the worst gap.
3. **Plain steps are all tail,** so spread the slow ones' work. The restart had already given spares the seats of 14 slow machines. A replay of the records after it gives these further gains. It takes a spare to be a median machine, and a quarter of a machine's time to be its hub's.

| Gain in the busiest machine's time, by timings that are | 15 s old | 60 s | 120 s |
| --- | --- | --- | --- |
| Swap the slowest 19 for spares | 1.17 | 1.16 | 1.09 |
| Deal the hubs' work by speed, with no spares | 1.23 | 1.21 | 1.20 |
| Both, with 15 spares | 1.27 | 1.22 | 1.21 |

Live swaps would gain less than the simulation's 1.3, so we did not build them. We first gave up on the hubs too, since another deal changes the bits of a test step, and a restart would then compare its solver the slow way.
[The design that landed](hubs-by-speed.md) deals them anew among the steps, and lets test steps keep the even deal.

A wrong turn: we first called idle time "round trips" unless 1% of the machines were full. That put 41% of a late step down to round trips, when one machine was the cause.

## A reference for a long run

Signed shots can be checked for 700 steps at most. With `--shots layered` the signs vary only along z, so a column of 1 x 1 x 16 periods is an exact reference for any number of steps.
Nothing that is coded sees the repeats along x and y, since only z is transformed before a block is sent. On 2 x 2 x 2 periods it sent 548 MB where signed shots sent 546.

## Fitted boxes were off

The run never cut its boxes by the machines' speeds, though that is our remedy for the tail. 4,096 ranks do not divide among 480 machines, so 256 ranks had no box, and one empty box turned the fitting off.
It now passes over such ranks. In the replay, sorting the machines into 24 rows and making the slow rows thin gains 1.26, 1.21 and 1.20, as much as dealing the hubs would.

[The rehearsals](rehearsals-of-0-7.md) came after the changes that this table led to.
