# The tail of a plain step

## The problem

On [480 machines](the-large-run.md) a late step took 541 ms, and a middle machine's own time was 271. We asked what would close that gap, replayed real logs before building, and meant to keep only what gained a tenth on separate machines. **Nothing did, so the step is as it was.** We mended [one bug of fitted boxes](bugs/fitted-boxes-bent-their-rows.md) on the way.

**The step is the time of whichever machine is slowest in it.** That machine hardly waits, so no order of work and no weaker coupling can gain much. Only less work on its own box does, and nothing that we found does that within a start.

## The records

All are the main job on 128 one-core machines: 864^3 cells, 512 ranks and a mesh of 16 x 8. [the-tail/](the-tail/) has each machine's times in each step. These runs were stopped early, and their answers were not checked.

| File | The run | A middle machine's own time, ms | Step | Replayed |
| --- | --- | --- | --- | --- |
| `even.npz` | 42026222 on even boxes. Two machines took twice the median's time or more | 116 | 292 | 282 |
| `fitted.npz` | The same job after its restart for spares and fitted boxes | 114 | 199 | 194 |
| `later.npz` | The same machines on even boxes, 15 to 20 minutes later | 122 | 306 | 290 |
| `stalls.npz` | Another set, in the early steps, which send over twice the bytes. Its slowest machine took only 1.3 times the median's time, but 52 different ones set a step | 183 | 388 | 341 |

The last two come from the trace in `turns.patch`, and the others from `SBX_STAGES`. The tables below are from these commands:

```sh
python3 -m bench.machines.replay play journal/the-tail/even.npz --steps 230 440 --readings 27 101 197
python3 -m bench.machines.replay play journal/the-tail/fitted.npz --steps 5 150
python3 -m bench.machines.replay play journal/the-tail/later.npz --steps 150 400 --readings 16 80 144
python3 -m bench.machines.replay play journal/the-tail/later.npz --steps 150 400 --readings 197 312 430 --read-in journal/the-tail/even.npz
python3 -m bench.machines.replay play journal/the-tail/stalls.npz --steps 48 150 --readings 16 48
```

The replay also gives the middle machine's wait for the sum: 86, 20, 75 and 84 ms, where the runs had 72, 17, 71 and 40. It knows no lost packet, and no stall of a machine that was waiting. We did not find which of those the last run's missing 47 ms are.

## Running ahead, and the order of work

A step makes machines meet twice within each row and column, and once all together, in [the cap's sum](the-sum-behind-the-step.md).

| Replayed step, ms | Even | Fitted | Later | Stalls |
| --- | --- | --- | --- | --- |
| As it is | 282 | 194 | 290 | 341 |
| The sum starts before the sending | 274 | 192 | 282 | 331 |
| No sum at all | 273 | 192 | 280 | 330 |
| Hops take no time | 281 | 193 | 290 | 340 |
| One round in place of two | 296 | 201 | 304 | 358 |
| Four rounds | 281 | 193 | 289 | 340 |
| Half of the own share in the waits | 280 | 193 | 289 | 339 |
| No sum, four rounds and that | 268 | 189 | 276 | 326 |

So all of it together gains 3 to 5%. A machine that is spared the sum meets the late one's neighbours one step later.
The order is already right: in the traced run, a step's busiest machine waited 14 ms for pieces and 9 for the sum, and its host stole 110, in a step of about 320.

A sum of most machines would prove the cap as well as one of all, since it is a lower bound. We did not build that, as it cannot beat having no sum.

## Deals, spares and boxes

A hub's work is about a quarter of a machine's. Here a move costs nothing, which flatters the quick deals: a real new deal took 19 ms to wire, and its pieces lose their histories.

| Replayed step, ms | The even deal | Every 20 steps, as now | Every 8, weighing stalls | Every step | If hubs cost nothing |
| --- | --- | --- | --- | --- | --- |
| Even | 334 | 271 | 268 | 267 | 270 |
| With 3 spares | 257 | 221 | 213 | 212 | 213 |
| With fitted boxes | 221 | 203 | 192 | 190 | 184 |
| With both | 211 | 196 | 185 | 182 | 176 |
| Fitted, as it ran | 212 | 194 | 185 | 172 | 164 |
| Later | 359 | 262 | 256 | 254 | 255 |
| With fitted boxes | 238 | 214 | 199 | 193 | 175 |
| With boxes fitted 15 minutes before | 383 | 273 | 270 | 269 | 271 |
| Stalls | 452 | 386 | 349 | 330 | 327 |
| With fitted boxes | 457 | 389 | 353 | 331 | 331 |

The slowest machine had already shed all its hubs. It still sent 1.19 MB of a middle machine's 1.46, since most bytes are its own whole blocks. The rest of its work needs its raw values, at 20 MB a step, so only a restart can move it.

**Fresh boxes gain 1.2 to 1.3 times where some machines stay slow, and nothing once they are 15 minutes old.** A machine's slowness had a correlation of 0.85 after 150 s, and 0.44 after 15 minutes.

## What was tried on separate machines

The variants took turns within one run, so that they met the same hosts: deals every 60 steps, and the others every 4. [turns.patch](the-tail/turns.patch) has the trace, the deal, the naps, the early sum and the quicker clock, with the last two taking turns. The errors are standard errors, and too low, since stalls come in runs.

| Change, by itself | Mean step without it, ms | With it | Why it lost |
| --- | --- | --- | --- |
| A deal that evens out all machines, by the eighth powers of their times | 310 | 321 | The slowest had nothing left to shed. The even deal took 336 |
| That, every 8 steps and weighing stalls | 2.3 times the middle machine's time | 2.4 times | On the set with stalls, in 120 steps each. That is too few to resolve the replay's tenth |
| No pacing in the star | 313 ± 8; in early steps 455 | 311; 478 | The pacer holds only machines that are ahead |
| Naps of 2 ms, which were 90 a step in place of 330 | 313 ± 8 | 330 | The worker saved 5 ms of CPU, but a waiting machine's CPU is free, and each hop got longer |
| No naps | 313 ± 8 | 325 | The hosts stole twice as much |
| All cosines first, so that the sum starts early | 374, 351 and 442, in three starts | 371, 324 and 424 | 4% in the mean, as replayed, and each within its error of about 20 |
| The pacer's clock at 0.85 of the link's timed speed, with the same window | 442, in early steps | 436 ± 21 | Parcels were held for 84 ms in place of 123, but not those that the step waited for |

## Boxes from the last starts' timings

Boxes are fitted to measured steps only after six readings **in one start.** That took 210 s on 512 ranks, and needs about 570 on 4,096. So a job that loses a machine every 210 s never gets them, though each loss does give the slowest machines' seats to spares.
[readings.patch](the-tail/readings.patch) keeps the last four readings in the notes, and lets any restart fit the boxes to them. It changes only the choice of boxes, so it detects no less.

| Choice | Why |
| --- | --- |
| Each reading judges the cuts that the others suggest | On `fitted.npz`, cuts that were judged by their own readings promised 20 to 23%. Judged fairly they gave -4 to 2%, so every loss would have paid for new boxes in vain |
| That gain must be a fifth | At a tenth, simulated jobs with spares took 4 to 6% longer, for 33 to 42 new cuts |
| The noted step shrinks when spares take the slowest seats | Else the rest seem to wait for their links |
| Spares go by the present start's readings alone | With older ones, or by the time on the fitted box, simulated jobs took up to 3% longer |

The patch's tests simulate 50,000 steps on 128 machines, with a loss after each 175 s of steps, two readings in each start, and 135 steps for new boxes. They leave out the deal and the stalls.

| The machines' slowness | The whole job's gain |
| --- | --- |
| Lasts | 1.26 to 1.91 times, in four seeds |
| Partly lasts; with four spares | 1.13; 1.01 |
| Fades as we measured; with four spares | 1.01; 0.98 |

On the rig, with three of 16 machines throttled, the restart after a killed rank gave them thin boxes. The run ended `balanced`, with its traces at 0.05 of their limit.

**On separate machines it never acted, in two runs with no spares.** One was the set with stalls, where the replay shows no gain for boxes. In the other, ten machines also ran a busy loop. They shed their hubs, and then took only 1.2 times the median's time; a replay of that run gives new boxes 4%.
So it was right to decline both times, and it has shown no gain. It would have acted on `even.npz`, where the fair gain is 0.23. We left it out. It is for a cluster whose machines differ for good.

## Plain CPU

A profile of 16 machines on one host has no function over 5.1%. The kernel took about 24 ms a step, and 15 more for each MB that a machine sent. One round would save about a third of the messages, so 8 ms at most, and the replay loses 7 to 17 to it.

## Wrong guesses

- On 480 machines the busiest sent as many bytes as the others, so we took the deal for dead. It was alive: answers are only a fifth of what a machine sends.
- We took one fit for a lasting gain, since the first simulation's speeds never changed. With the measured drift, our first design lost 3 to 4%: after two refits that had not yet paid, it kept stale boxes for hours.
- The first replay let a hub along y wait for pieces along x. It matched the step, and gave no wait for the sum at all. So a replay must match the waits too.

## What stands in the way

Where the hosts stall a different machine in each step, the step is twice the middle machine's time, and no seat helps. That is what our second set of machines was like. Hubs that cost nothing would leave 1.8 times.
Where slowness lasts for minutes, fresh boxes help, but a restart on other boxes takes 27 s more for its checks.
If the launcher could exchange the seats of two machines that both have ranks, thin boxes could follow the slow machines with no new checks. With new boxes for nothing, the simulation gains 1.04 to 1.33 times. It needs a change to the vote, and was not built.
