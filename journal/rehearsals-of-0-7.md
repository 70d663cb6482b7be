# The rehearsals of 0.7

These followed [the run at full size](where-the-time-goes.md), whose page says how to read the tables. The machines had one core and 25 MB/s each.

## The questions

1. On 128 machines: what have the tree of collectives, the cheaper checks and the new pacer gained, and what is next in a restart? One host has neither the round trips nor the tunnels.
2. On just over 256, where a first packet can take seconds: does a longer run with the large run's load come through each kind of fault, with the right answer and a history that the checker passes?
3. A third came up. A run on 128 machines overdrew its ledger straight after a resume, and no layout on one host did. Which charge was it?

## 128 machines

Both runs are `bench.scaling box 8 8 8 --shots signed` on 512 ranks: 400 steps, a save in every 100, and a machine destroyed at step 200. Each had its own set of machines, so **they are no controls for each other.**

| | 42254531 | b99c29cb | [Before](128-machines-with-0-7.md) | Target |
| --- | --- | --- | --- | --- |
| Boxes; hubs | Even; even | Fitted; by speed | | |
| Late step, ms | 228 | 293 | 269, 306 | 133 |
| Over what raw's bytes need, 1.6 s | 7.0 | 5.5 | 5.9, 5.2 | 12 |
| The middle machines' own time: computing; kernel; stolen | 59; 46; 8 | 98; 65; 20 | 170 in all | |
| The step over that | 2.0 | 1.6 | | |
| To the first step, s | 98 | 114 | 148, 168 | 60 |
| From the destroyed machine to the end of the next checks, s | 22 | 25 | 27 | 12 |
| The audit, s | 57 | 48 | 18, 31 | |
| Whole run, s | 378 | 442 | 528 with a loss | |
| Worst trace; energy, over their limits | 0.12; 0.02 | 0.09; 0.02 | | |
| The history checker | No violation | No violation | | |

The second set was slower in every stage. Even the passes along z, whose code had not changed, took 1.5 to 2.3 times as long, though the usual box was only 1.11 times as large. We infer that the machines were slower, but no earlier commit ran on them.
Its busiest machine sent a fifth less than the middle ones, and computed 30% less, so the thin boxes and the deal did move work. It lost 139 ms a step to its host.

Set-up and the restart are now mostly round trips: in the first run all machines were idle for 61% of them. The count of collectives, about 250, is what stands in the way there.
The audit has doubled since its draws were [made safe](one-mode-in-the-audit.md), and in so short a run it costs as much as 200 steps.

### Other boxes cost more than we thought

One restart took new cuts, which promised a tenth. Its checks then took 85 s more, and a second loss before the next save paid that again.
The choice had priced new boxes at 100 steps. It now takes 300.

### A restart that started over, and that we could not repeat

At f06e8daf, a run of 2,000 steps lost a machine at step 65 and resumed from its save of step 3. Booking the next step overdrew the ledger, so it started over exactly. We ended it there.
For that, one step must have been charged 60,000 times its allowance or more. No look and no test step came between.

| Tried at that commit | Overdrawn? |
| --- | --- |
| One host: 4, 8 and 20 machines, long lines along z, one core for all, each resumed from step 3 | No |
| One host: uneven blocks, with a filled field and with spikes, at sizes of 1 and 1e-9 | No |
| 128 other machines, with a print of each charge: two resumes from step 3 on new boxes | No |
| The same machines: the same uneven boxes from the first start, and a warm resume from step 3 | No. Step 4 was charged 0.41 of its allowance |

So it depends on the machines or on chance. That set was the worst that we have had: its slowest machine took 3.9 times the median.
That step was the first in which the lottery of faint modes ran, and the lottery was the only new charge. It has since been [taken out](the-busiest-machine.md) for another fault. **That it was the cause is a guess.** [Later](an-overdraft-goes-back.md) every other charge was ruled out.
If it comes again, print `sum[charge]`, `sum[round_off]` and `sum[energy]` in `Accounts::book`, and each plan's part in `Allotment::take_charge`.

## 256 machines

This is `box 13 13 13 --shots layered` at ef0db6d3: 800 steps on 2,184 ranks with 20 spares, so each machine had the large run's load. Saves came by the default rule, about every 70 s.
It ended after 1,665 s. Its traces were at 0.05 of their limit, the worst one at 0.03, and its energy under 0.001. No sound machine was named.

| Fault | What it cost |
| --- | --- |
| A machine destroyed 290 s in, during the first checks; another during that restart | The checks went on from their kept stages, and ended at 472 s |
| One paused for 40 s | 43 s to the end of the next checks, and 25 steps or so again |
| Three cut off for 40 s | 46 s, and 90 steps or so again |

No machine was slowed, and none was destroyed during a save. From the first step to the last, about 60% of the time was in steps that count.

| A late plain step, ms | Computing | Kernel and sending | Stolen | kB sent |
| --- | --- | --- | --- | --- |
| The middle half of the machines | 200 | 111 | 49 | 2,995 |
| The busiest | 156 | 125 | 292 | 2,512 |

The late step took 613 ms, which is 1.7 times the middle machines' own time. On 480 machines it was 2.1. A restart was mostly idle: the median machine was busy for 18 s of it.

**The history checker found no violation, but it had only 219 of 274 records.** The others were too large to gather: with a sample of one in 100,000 they took from under 240 kB to over 480. So no exchange was checked for all ranks, only between the groups of ranks that were whole, and 127 blocks by value.

**The link was timed at 4.1 MB/s a machine, where 25 is true, and each test step with whole blocks took 21 to 24 s.** On 480 machines, with the pacer of before and a timing of 8.4, they took 10 to 12 s for as many bytes.
In two of those steps the machines were idle for 62% of the time, and for 33% none was busy. So it is the pacing and not the cores, and the new pacer may lose where the timing is far too low.

## What stands in the way

| Figure | Measured | What sets it |
| --- | --- | --- |
| The late step | 5.5 to 7.0 times raw's bytes, against 12 on 128 machines; 6.2 on 256 | The middle machine's own 114 to 183 ms on 128, where the whole step may take 133; and time that hosts steal from a few |
| A restart | 22 to 25 s, against 12; 43 to 46 s on 256, against 20 | 5 s to notice, and about 250 collectives with idle cores |
| The first start | 98 to 114 s, against 60; over 290 s on 256, against 150 | 200 test steps, and whole blocks at a link's timing that is far too low |
