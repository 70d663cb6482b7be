# Rehearsing the run on 1,000 machines

## The questions

One host cannot answer these, since its machines share one kernel's network and are all equally quick.

1. On 32 one-core machines with four ranks each, before machines act as blocks: do the scripts work, where does the CPU time of a step go, and how much do the machines differ?
2. On 128 of them, afterwards: what do blocks and seating gain over 0.4 and over raw, and how long does a destroyed machine cost?
3. There, with the three faults of the large run: is the answer right, is no sound machine blamed, and does it all fit in half an hour?
4. On 16 four-core machines: what is the gain over raw?

Two clusters answered them, for 218 core-hours. All runs are `bench.scaling box --shots signed` by `"fft"`. Every compressed run that ended was right, at under 0.15 of each limit.
Raw's runs had eight steps, which the check cannot judge. Four runs were ended early, and have no answer.

## 32 machines, before blocks

At f1b12413, on `box 5 5 5`, a late step took 315 ms with four ranks a machine, and 200 with one. With one, a machine's work and transport were 75, 112 and 208 ms at the least, the median and the most.
So the slowest machine was the step. The first step came after 132 and 157 s, and a destroyed machine cost 17 s.

## 128 machines

They had one core, four ranks and 25 MB/s each, and `box 8 8 8`. The runs were on one set of machines, in this order, over 75 minutes. Times are of the last quarter, in ms.

| Run | Commit | Mean | Median | Step over the median machine's own time | First step after, s | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4, with a save in that quarter | 70c341b8 | 723 | 670 | | 228 | 710 |
| Blocks, fitted boxes | 6b4fa88c | 161 | 147 | 3.0 | 150 | 383 |
| Three faults, two saves in that quarter, history on | 1905cc79 | 282 | 203 | 3.1 | 242 | 808 |
| Four faults, history on, even boxes | e4ef2a01, before a rebase | 266 | 222 | 2.5 | 202 | 958 |
| Even boxes | 6177c5b0 | 212 | 195 | 2.6 | 167 | 332 |

The last two waited 26 s for absent members. The gain over 0.4 is 4.5 and 3.4, for a target of 3.5, but the second run came an hour after 0.4's. We cannot tell whether the boxes or the hosts
made it slower than the first. The step over the median machine's time should be 1.5, and is not. [Seating](seats-by-speed.md) needs speeds that last, and these drift within minutes.

These are the stages of the last run, summed over a machine's four ranks. Ranks that share a core count each other's turns, so the sums are too high by about a third.

| ms | Least | Median | Most |
| --- | --- | --- | --- |
| Passes along z | 4.8 | 16.2 | 46.7 |
| Cosines, projection, coupling, own share | 8.4 | 21.3 | 38.3 |
| Encoding and decoding | 9.9 | 27.7 | 49.2 |
| Solver and update | 3.7 | 13.4 | 32.1 |
| Transport | 4.4 | 15.0 | 26.4 |
| Between the steps | 9.3 | 14.1 | 20.6 |
| All of these | 41 | 107 | 203 |
| The link | 53 | 55 | 57 |

## A wrong guess: that lost packets set the step

The first 200 steps took 430 ms, with bytes for 130 and a slowest machine of 160. In them a fifth of the bytes were sent again, and the pacer believed in 25.6 MB/s a rank, where the link gives 6.25.
That looked like the cause. So one run changed its pacing every five seconds, with the true speed written in. These are median steps, in ms, of 9 to 32 steps each.

| Pacing | Early; the link needs about 165 | Late; 75 |
| --- | --- | --- |
| As it was | 319 | 253 |
| Without the speed that it has seen | 360 | 226 |
| 0.9 of the link, a window of 200 kB | 369 | 228 |
| The same, also once all has arrived | 349 | 220 |
| By time alone, at 0.7, 0.9 and 1.15 | 382, 380, 355 | 247, 221, 252 |
| At 0.9, with 500 kB | 364 | 239 |

None gains. The step is about the link's time *plus* the slowest machine's, so what is missing is overlap: with one or two rounds of parcels, a machine works and then waits.
(That guess was wrong too: see [the order of the rounds](order-of-the-rounds.md).)

Raw is another matter. On its 128 slabs it took 5.4, 5.3, 9.1, 10.2, 14.6, 10.2, 18.0 and 15.7 s, where its bytes need 1.6.

| Raw's pacing | Step, s |
| --- | --- |
| The true speed written in: 0.6 of it with 100 kB a rank; 0.7 with 60 kB. One step each | 4.5; 4.2 |
| The same: 0.6 with 200 kB; 0.85 with 100 kB | 12.4; 22.2 and 9.8 |
| By the speed that the plan's own timing carried, with a short window (5ffd2215) | 8.4 to 10.0 |
| By a ring's speed, with that window (e4ef2a01) | 4.7 to 19.2 |

The first build is steady but too slow, probably since its timing lost packets. The second floods the link again. Neither helped the compressed step, so both were taken out.
The band between the two is narrow, and wants a pacer that sees loss. One change stayed: a timing now lasts twice as long as an empty exchange, where 1 MB a rank allows it (3b53fbc9).
Its gain is not shown, and on raw's slabs it still read 33 MB/s. **A gain over this raw flatters sbx, so quote the one over raw's bytes.**

## The faults

| Fault | Noticed after, s | Next step after, s |
| --- | --- | --- |
| Destroyed as a save began, which never committed | 6 | 42 |
| Four cut off for 60 s | 6 | 44 |
| Six busy loops, which made a machine 2.4 times the median | Never, in 240 s | |
| Vanished by itself, at about step 130 and before any save | | About 115, and from step 0 |
| Destroyed between saves | 6 | 38 |
| Three cut off for 35 s | 6 | 41 |
| Six busy loops, each detached, which made it 6.2 times slower | 35 | 83 |

The first three are one run, and the others the second. The checker passed both, with 2,976 and 2,960 exchanges and 56 and 25 blocks by value. It judges only exchanges of which it has every rank's record,
so it first failed the first run, until five large records had been fetched apart.

A recovery should take 20 s. Its 40 are 6 to notice, 4 to launch, 13 to make the plans and claim the stores, 1 to load, and 15 for test steps. Stack samples put the 13 in small blocking reductions, one after another:
a barrier takes about 30 ms on 512 crowded ranks. One exact step takes 5 s on this mesh, whose two transposes send 1.8 times the slabs' bytes.

## 16 machines with four cores

They had 100 MB/s each and `box 7 7 7`, in turn with raw. Raw's quickest step was 2,081 to 2,118 ms in each turn, its median 2,096 to 2,668, and its bytes need 2,031.

| Commit | Mean late step, ms | Over raw's quickest of all | Whole run, s |
| --- | --- | --- | --- |
| e4ef2a01, before a rebase | 118, 107, 166 | 17.6, 19.5, 12.5 | 263, 299, 248 |
| 6177c5b0 | 126, 145 | 16.5, 14.4 | 249, 285 |

The target is 20. The median rank works for 67 ms, and the step follows the slowest machine's 84 to 129. In the second run sbx named a link as 32 times slower, with no fault of ours.
The step fell from 490 to 180 ms once the spare had its seat.

## What endangers the large run

1. **Machines vanish.** Three of 136 did in 75 minutes, all within ten. At that mean rate 1,000 lose one every three or four minutes, and the checks before the first step may take longer than that.
   A loss before the first save repeated 88 s of 154 s of checks. The large run needs many spares and a first save at once, and the checks should outlast a lost machine.
2. **The link's timing reads four times too fast** among many peers. `auto` chose well at 128 machines, but nothing says that it will at 1,000.
3. **The blocking reductions and exact steps** of each start grow with the job.
4. Nothing has run on more than 512 ranks, nor with the delay of first packets that comes above 256 machines.
