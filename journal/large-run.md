# The run on 1,000 machines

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
