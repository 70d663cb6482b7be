# Two, three or four taps, by the memory

> [warped-taps.md](warped-taps.md) has since replaced these taps and weights.

## The problem

On 256 machines, steps 80 to 140 from rest sent 8.5 MB a machine, and late ones 2.75. On two slabs, [where we had studied them](first-steps-from-rest.md), early steps sent only 1.7 times as much.

The cause was the histories' memory. Thin blocks on long lines have more edge modes and keep less at home, so the same allowance gives a value 5 bytes and not 9.
A group had four taps, at 8.6 bytes, or else a tracker. While sources fire, nearly every group is loud, and a tracker sends all but eight bits of a loud value raw.
With `memory_factor = 5`, steps 30 to 90 of `box 3 3 3` on 16 machines sent 762 kB in place of 1,099.

## What a run of history saves

One run gave each group one to four runs by its place, for `bench.scaling box 2 1 2` on three slabs. These are the bulk's bits a value, estimated from each group's mean rank, with its tails and taps.

| Level | Steps 70 to 140: a tracker; 2, 3, 4 taps | From step 230 |
| --- | --- | --- |
| 5 | | 1.2; 1.4, 1.3, 1.2 |
| 8 | | 1.9; 1.8, 1.6, 1.7 |
| 10 | 4.2; 1.8, 1.9, 1.9 | 3.8; 2.3, 2.3, 2.0 |
| 12 | 6.1; 2.4, 2.1, 2.0 | 5.8; 3.7, 2.7, 2.4 |
| 14 | 7.8; 2.4, 2.1, 1.9 | 7.7; 5.2, 3.3, 3.1 |

We had guessed that two taps would be no better than a tracker, which also has two states. They save up to 5.4 bits. So where memory is short, the runs that save least go first:
a second is worth 12, a third 3 and a fourth 1, times the levels over a tracker's. Those weights are a rough reading of this table, and were not searched.

The same run fitted taps in 45% of the early steps, where the rule allowed at most 50. So they were stale after a single step. Such a group is now fitted in each of the next seven.
The fit's sums now take four vector operations for each pair of products. That was not timed by itself.

## What each change gains

Mean kB a step over the first 200, for `box 2 1 2` on four slabs. They are counts from single runs, each at 0.16 of its limits.

| | `memory_factor = 1.2` | Its late steps | `memory_factor = 5` |
| --- | --- | --- | --- |
| Before | 824 | 249 | 353 |
| Two and three taps | 644 | 229 | 351 |
| And fits in a row | 626 | 229 | 311 |

| At the default memory, with both | Before | After |
| --- | --- | --- |
| `box 10 1 3` on 32 machines: the first 200 steps, kB | 738 | **447** |
| Over its late steps' 305 | 2.42 | 1.47 |
| `bench/kspace`, 192^3 on four machines, late, bits. It has [the new cuts](order-of-the-rounds.md) and the change below too | 0.873 | 0.831 |

Early steps were not timed under a cap. Their looks still cost exact steps.

The half box is 384 x 192 x 384 on 4 x 2 machines at 25 MB/s, in aged windows. Each row is one run on a busy host, at 0.78 of the limit, with no save.

| Half box | kB | Median step, ms | Peak MB a rank |
| --- | --- | --- | --- |
| As above | 769 | 41.7 | 216 |
| **Three taps at levels 7 and 8 too, if memory is left** | 739 | 41.7 | 217 |
| As above, with `memory_factor = 1.25` | 806 | 43.5 | 186 |

With the second row's design, a save and no cap, and less an idle rank's, the peak was 185 MB against raw's 145. That is 1.27 times, for an aim of 1.25.
With `memory_factor = 1.25` it was 1.14 times, for 9% more bytes over the window. That is not the default, since the link bounds the step.

50,000 float32 steps on 64 x 48 x 32 and four machines, with speeds within 0.5%, `memory_factor = 1.2` and two killed ranks, ended at 0.84 of the state's limit and 0.11 of the traces'.

## Left

- The first ten steps send 3.6 times a late one's bytes.
- Levels over 14 send their lowest bits raw, which costs a bit in 38% of the bulk's groups during the first 70 steps.
- Each piece has the same allowance for a value, though quiet ones leave theirs unused.
- Fast waves, as in a medium of low contrast, have the same weights. Their table was not measured.
