# Hubs by speed

## The problem

On 480 machines a late step took 713 ms, and the median machine was busy for 340. In every stretch of 20 steps [one slow machine set the step](where-the-time-goes.md), and it stayed slow for minutes.
About a third of a machine's time is its hubs': decoding, projecting, coupling, coding answers, and the kernel's work for half of its bytes. Any block of the line can do that. Replays of two real runs promised 1.19 and 1.2 times.

[An earlier deal by speed](dealing-by-speed.md) gained 7% on 16 machines, and was removed. It made the plans anew, which lost every history, took three steps, and raised the bits by a tenth. Another deal also changes the bits of a test step, by which a restart knows its solver.

## The design

| Choice | Options | Why |
| --- | --- | --- |
| What moves | Runs of new lengths; **whole portions of the even deal, from slow hubs only** | New lengths shift nearly every piece of a line. Now all other pieces keep their histories and their seeds |
| The plans | Made again; plans of their own; **a second layout of the same plans** | New plans would shift the numbers that prices and certificates go by. `Channel::move` sends nothing, since all ranks work out the same deal |
| Test steps | The new deal; **the even one** | Their bits, prices and certificates stay. Each worker has two wirings, and the idle one frees its hubs' memory |
| The timings | A gather; **maxima that ride on the cap's sum** | No collective is added. On 480 machines one message in twelve steps has 8 kB more |
| A machine's time | Its stages; **a use's wall time, less its waits for other blocks** | That includes its mates' passes along z, the tunnel and stolen time |
| When | At each restart; **every 5 s or 12 uses, if it gains 5%** | Slowness moves, and a run with no restart gains too |
| A quick hub's extra | 60%, as before; **30%** | Its histories and its link grow with it. One slow block has a whole line to share with |
| Where the links set the step | **The even deal** | The earlier design lost there. It shows as a busiest block that waits for over 0.3 of a use |

The model of the work has three constants, taken from the profiles of 128 and 480 machines. A wrong one only makes a machine look slower or quicker after a move, which the next timing corrects.

**Noise goes to a few more places than were priced.** A slow block's own portions had stayed at home, and so had no test noise. They are one part in so many as the line has blocks, beside other lines of the same bands and the same block, and their errors are charged like the rest. So portions move only along an axis of four blocks or more.

Plans that are relayed, corners, `edges` and the steps before the cap keep the even deal.

## What it gains by itself

`bench.scaling box 4 1 4 --shots signed` on the rig: eight one-core machines of two ranks, in slabs, at 25 MB/s. A task of real-time priority took every second millisecond of one machine's core. Each side is one run, with [the lottery](weak-modes-by-lottery.md) still in, and the host's other cores had a load of 100.
The second figure is the step over the slow machine's own cosines and own share, which takes out most of the host's changes.

| Median step, ms | Steps 160 to 260, before any move | 300 to 400 | 400 to 500 | 500 to 600 |
| --- | --- | --- | --- | --- |
| The even deal | 99; 4.5 | 90; 5.0 | 88; 4.9 | 88; 5.0 |
| By speed | 90; 4.2 | 65; 4.3 | 58; 4.4 | 75; 3.5 |

So it gained 1.35 times in milliseconds. Against the slow machine's own stages, and less the difference that the runs had before any move, **it gained 1.14**. The slow machine shed about four fifths of its coupling, and still set the step.
The move cost 6% more bytes for eight steps, and no step stood out. Both runs' traces were 1.0e-5 from the exact run's, and their worst one 5.3e-5.

`balance_test` has 128 machines that follow the model, one of them twice as slow as the median. Its step falls by over 1.35 times, and no portion moves again in 30 windows. **Separate machines have not run this yet.**

A machine that sheds work looks less slow to the [restarts for speed](seats-by-speed.md). So one that takes up to about twice the median's time may now keep its seat, where a spare would have gained more, at the price of a restart.

A real 50,000 steps on four slabs, with one machine throttled in turn and a rank killed, was 6.9e-4 from the exact run at step 45,000, in speeds within 0.5% of their mean. Its bytes show portions moved in only one of 28 samples, so it says little of the deal. Our own time limit ended it during its verdict.

With the lottery out, eight slabs of two ranks ran on the rig with one machine halved. That machine's time in coupling fell from 0.75 to 0.05 of its own cosines. A rank was killed after the move, and the run resumed from step 340. Its verdict was `balanced`, and its traces were 1.1e-5 from the exact run's, the worst one 5.0e-5.
