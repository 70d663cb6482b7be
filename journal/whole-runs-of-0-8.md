# Whole runs of 0.8 against 0.7

Are whole runs on one host slower than 0.7's? **At b99869ff their medians are 4 to 9% longer, but each lies inside 0.7's own range.** Only a longer end shows clearly: 0.5 to 1.4 s in a closed box. [At 47d7d312](#again-at-47d7d312), `long` is 7% slower, which is outside that range.

These are f8a1cfeb (0.7) and b99869ff, in three alternating turns on a quiet host of 32 cores (AMD EPYC). The three workloads ran side by side, each on four ranks at 25 MB/s a rank:

```sh
python3 -m bench.overhead --repeats 1 --seed 6473 --keep FOLDER WORKLOAD   # shot, box_shot, long --grid 64 64 16
```

The seed is new. Each answer was held against an uncompressed run of the same commit, and all 30 kept their limits. Each cell lists the turns in order.

| Run | 0.7, s | 0.8, s | Medians | 0.7's step, ms | 0.8's step, ms |
| --- | --- | --- | --- | --- | --- |
| `shot` | 27.8, 29.7, 33.6 | 29.0, 35.0, 31.2 | +5% | 8.71, 9.73, 11.42 | 9.29, 12.34, 10.65 |
| Its second shot | 26.1, 26.0, 28.4 | 26.5, 32.1, 27.2 | +4% | 9.34, 9.15, 10.43 | 9.55, 11.97, 9.68 |
| `box_shot` | 24.1, 27.1, 33.2 | 26.3, 32.4, 29.5 | +9% | 6.95, 8.43, 11.10 | 7.63, 10.34, 9.15 |
| Its second shot | 23.8, 24.9, 26.0 | 24.6, 28.9, 25.8 | +4% | 7.94, 8.40, 9.09 | 8.14, 9.84, 8.55 |
| `long` | 35.0, 37.4, 42.4 | 38.6, 43.5, 40.4 | +8% | 0.49, 0.56, 0.65 | 0.55, 0.66, 0.60 |

0.8 was slower in all runs of the first two turns, and quicker in all of the third. The cores waited under 0.3 s for the host in any turn, yet 0.7's own step drifted by 14 to 60%.
So three turns neither show nor rule out a step that is a few percent slower.

The counts and errors were the same in each turn:

| Run | 0.7's end, s | 0.8's end, s | Steps to judge | MB sent | Errors of state and traces, both |
| --- | --- | --- | --- | --- | --- |
| `shot` | 3.1, 3.5, 3.3 | 3.0, 3.2, 3.0 | 10 to 16 | 772, both | 5.0e-6, 1.8e-6 |
| Its second shot | 2.6, 2.5, 2.7 | 2.8, 3.1, 2.8 | 10 to 16 | 728, both | 5.3e-6, 1.9e-6 |
| `box_shot` | 3.6, 3.5, 3.9 | 4.2, 4.5, 4.5 | 19 to 44 | 580 to 585 | 1.6e-4, 1.7e-5 |
| Its second shot | 3.3, 3.4, 3.4 | 3.9, 4.6, 3.9 | 21 to 40 | 554 to 560 | 1.6e-4, 1.7e-5 |
| `long` | 3.6, 4.2, 4.2 | 5.6, 5.6, 5.6 | 1,878 to 2,778 | 1,095, both | 5.3e-4, 7.5e-5 |

In the closed boxes, each end of 0.8 was longer than any of 0.7's. That is 2 to 4% of a run, and fits the added steps of the balance's [new test](searching-the-twin.md).
The starts' medians differed by 0.2 s at most. Every run saved seven times, and gave up no step.

Nothing here has a restart, a repair or an archive, and a later commit is timed below. [An earlier comparison](cost-of-the-fixes-of-0-8.md) ran on a busy host.

## Again, at 47d7d312

**`long` now takes 7% longer than in 0.7, and its median lies outside 0.7's range.** These are f8a1cfeb and 47d7d312, with the same workloads, the same kind of host and the new seed 7919. All 30 answers kept their limits, and the two commits' errors were the same to two digits.

| Run | 0.7, s | 0.8, s | Medians | 0.7's end, s | 0.8's end, s | Steps to judge |
| --- | --- | --- | --- | --- | --- | --- |
| `shot` | 28.5, 30.3, 29.2 | 29.3, 29.0, 30.0 | 0% | 2.9, 2.9, 2.9 | 2.7, 3.1, 3.0 | 10 to 16 |
| Its second shot | 26.4, 26.9, 26.0 | 25.8, 25.4, 25.5 | -3% | 2.7, 2.8, 2.9 | 2.9, 2.8, 2.7 | 10 to 16 |
| `box_shot` | 25.1, 27.5, 25.7 | 27.9, 26.0, 27.3 | +6% | 4.2, 3.6, 3.5 | 4.4, 4.2, 4.1 | 20 to 52 |
| Its second shot | 23.9, 24.5, 24.1 | 22.6, 23.3, 23.7 | -3% | 3.9, 3.9, 3.7 | 4.2, 4.1, 3.8 | 19 to 39 |
| `long` | 37.5, 38.9, 36.8 | 40.0, 38.9, 42.0 | +7% | 4.2, 4.3, 3.7 | 6.6, 6.6, 7.1 | 1,910 to 3,794 |

The end of `long` accounts for 2.4 s of its added 2.5 s, and takes twice 0.7's steps to judge. With the earlier seed and commit it took 1.5 times as many. These runs don't tell whether the seed or the code made that difference.
The median of `box_shot` lies inside 0.7's range. Both second shots were quicker in every turn. The starts' medians grew by 0.1 to 0.4 s, and the bytes sent by 1.2% at most.

Every run saved seven times, and gave up no step. None had a restart, a repair or an archive, and the commits after 47d7d312 were not timed.
