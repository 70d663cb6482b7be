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
