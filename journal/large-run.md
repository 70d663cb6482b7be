# The large run

## The questions

[The rehearsal](rehearsal.md) left these, and one host cannot answer them.

1. On 272 machines, just over the 256 from which a first packet can take seconds, with the large run's cells a machine: does a job start, what do its checks cost, and is any sound machine blamed?
2. On about 136: does the commit for the large run come through the large run's faults, and through a loss during the first checks, with the right answer?
3. On 1,000: what is the gain over raw, what does a fault cost, and where does a step's time go?

All machines are virtual, with one core, four ranks and 25 MB/s. Runs are `bench.scaling box --shots signed` by `"fft"`.

## A probe on 256 machines

At db62fbf6, on `box 13 13 13`, with 16 spares. We ended it at step 393 of 400, once it had answered its question, so **its answer was not checked**. No machine vanished in 20 minutes.

| Stage | s |
| --- | --- |
| Launch; plans | 11; 23 |
| Test steps 1 to 41, mostly exact at 6.2 s each | 220 |
| 42 to 109 | 92 |
| 110 to 132, with the median machine two thirds idle | 172 |
| Four saves | 31, 3, 5, 23 |
| A planned restart: launch; plans; up to the first test step's end; the other test steps | 9; 30; 33; 15 |
| A step near 30; near 180; near 270; near 340 | 1.35; 0.62; 0.53; 1.0 |

So the large run would not have fitted in half an hour. It also showed these things, none of which 128 machines had.

- 12% of all bytes were sent twice.
- From step 150 a step took as long as the slowest machine's own work, which was 2.2 times the median's. Such machines had 40 to 50% of their core stolen, and stayed slow for minutes. The restart replaced one, though 16 spares were idle.
- Among hundreds of machines one is always a suspect. The benchmark that tests it ran 17 times in 280 steps, and doubled the late step.
- A sound link was named as 3.3 times slower while it carried a save's copies.

The 6.2 s is a mean that includes cheap steps. A step with whole blocks took 12 to 13 s.

## The rehearsal, on 256 machines

A first try, at 1aec8589, had [receipts](receipts.md), and each step with whole blocks took 23 s. A machine was destroyed 120 s into the run. The restart took some 115 test steps,
where a whole start takes about 140, so the kept stages saved little there. We ended that try near step 70, with its answer unchecked, and took the receipts out.

The second try, at e5e1a15f, passed. Such steps took 11 to 19 s, and the first real step came after 294 s, of which 30 were a wait for an absent member.
Its errors were at most 0.25 of their limits. The history checker found no violation in 16 saves and 1,808 exchanges.
A machine with seven busy loops took the step from 0.7 to 1.2 s, and was never named. Another vanished by itself.

## The large run, on 480 machines

**A cluster of 1,000 was refused, and 500 was the most on offer.** So this is `box 16 16 16` on 1,920 ranks with 20 spares, which keeps each machine's load. It ran once, at e5e1a15f.
[The manual](../docs/scaling.md) has its steps and recoveries. Its errors were 0.008, 0.058 and 0.086 of the limits for the energy, all traces and the worst trace. No sound machine was named.

**The history checker did not pass.** Three machines vanished after the run's end, before we gathered their records, so no exchange has every rank's record.
It found nothing else in 14 saves, 3 restores and 30 blocks by value.

| ms a late step, summed over a machine's ranks | Least | Median | Most |
| --- | --- | --- | --- |
| Between the steps, with the saves' work | 34 | 51 | 119 |
| Solver | 6 | 9 | 27 |
| Along z, forward | 10 | 26 | 77 |
| Cosines | 4 | 10 | 47 |
| Encode | 17 | 36 | 126 |
| Decode | 15 | 27 | 74 |
| Project | 4 | 7 | 27 |
| Couple | 6 | 13 | 32 |
| Own share | 10 | 20 | 63 |
| Along z, back | 11 | 24 | 106 |
| Update | 9 | 18 | 140 |
| Transport | 16 | 35 | 136 |
| All of these | 141 | 277 | 966 |
| The link | 99 | 116 | 134 |

The median step is 2.0 times the median machine's own time, and the mean 2.7 times.

## What is left

1. **Steps with whole blocks set the short run's time.** They took 30 to 33 s, where their bytes need 6.5. The first checks took 392 s, and the audit and verdict 126.
   That is slower than with receipts on 256 machines, so **the receipts may have been blamed wrongly**. The time is very steady, which suggests a pacer that was set too low.
   The longer link timing (9d8ad3df) came between the probe and both later runs. We did not test it apart.
2. **Saves after a fault.** They came every 37 s, and the longest steps took 9 s. That is the gap between the mean step and the median.
3. **The slowest machine.** Swapping slow machines for spares has no measured gain by itself. Nor has any other change between the probe and the rehearsal.

## Designs kept in history only

- fbec27f1 mends `bounded_term_at_a_resume` by three local steps on the restored state. It exceeds the limits that `identity_test` and `moved_restart_test` put on a restart's test steps.
- fb9f4605 gives repairs one loop and stops one policy, and splits the store. It added 311 lines, and has not met the fault campaign.
- dbc653df replaces `disk_under_the_waiting_state`, whose fault can fail to strike. It has not been run.
