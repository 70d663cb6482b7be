# The order of the star's rounds, and what a step waits for

## What sets the step on many machines

[The rehearsal](rehearsal.md) read its step as the link's time plus the slowest machine's. Its records say otherwise, step by step.
In the last run, a worker's own time was 78 ms in the median and 137 at most, as means over 100 steps. But the slowest of each step took about 190, in a step of 212, and was seldom the same twice in a row.
So single machines' stalls set that step, and overlap can gain little there. Only less work and fewer bytes shorten them.

Its 14 ms between the steps were no work. Open MPI yielded the core in a poll, and each rank counted a mate's turn as its own. So did a worker that woke its mates.
With four ranks on each of eight cores, a worker's time between steps fell from 3.0 ms to 0.5 without that yield. Waking now counts as a wait, which took its solver's time from 6.1 to 0.7. **The step did not change:** 56.8 and 56.7.

## Method

The *half box* is 384 x 192 x 384 on 4 x 2 machines of the rig at 25 MB/s, with a core each, and has `lab_pencils`' blocks. It resumes an aged box under `compress = always`.
The host's other cores had a load of 40 to 100. The two columns below took turns of four steps within one run, and like runs differed by about 0.7 ms. These runs were cut off, so their errors are unknown.
The design that was kept then ended at 0.78 of its limit. The floor is 37 ms: 30 for the link, and 7 for the passes along z and the update, in which it has nothing to carry.

## The order

A trace showed cores that idled for the first 20 ms, and worked on for up to 5 after the last byte. Answers queued behind the blocks, and the last round had the quiet bands, which have the most work for their bytes.
With a *window*, an owner begins a round only once its own hubs have answered the one before last. That needs no speed of the link, as [earlier designs](each-block-once.md#the-order-of-work) did.

| Median step, ms | No window | With it |
| --- | --- | --- |
| Four rounds, from loud bands to quiet | 43.0 | 42.6 |
| Five, each 0.68 of the one before | 43.1 | 42.0 |
| Eight | 42.7 | 41.9 |
| **Four, with the quiet bands in the middle** | 41.5 | **40.9** |
| Eight, so ordered | 43.9 | 40.2 |

Eight rounds cost 2 ms more of the core, which a faster link or dearer messages would show. A later run of them took 42.2. So the number of rounds stays.

## Lines of 32 blocks

| What grows, on 2160^3 and 32 x 30 | Figure |
| --- | --- |
| Planning the couplings | 0.06 s |
| Coupling, in `one_rank` | 9 of 60 ms, at 19.9 products a cell |
| Messages, by a count | Two rounds of 120 |
| Blocks of 67 planes | Cosines take 0.45 ns a cell at 67 x 72, against 0.23 at 96 x 96 |
| Pieces that end within a patch of the codec | Mended below |
| Memory for each value's history | [Mended](taps-by-memory.md) |

Bands are now cut at multiples of 8 lines, where a hub's run has 32 or more. For 2160 x 72 x 360 on 32 slabs and eight cores, the bytes fell from 509 kB to 482, and the codec from 0.68 of the transforms' time to 0.52.
The step fell from 109 ms to 99, with the new order too. That is one pair, whose errors were not checked. `box 10 1 3` on 32 machines was then right, at 0.13 of its limits.

## Small changes, and what lost

| Change | Result |
| --- | --- |
| Naps of a sixteenth of the idle time, up to 1 ms. One costs 25 microseconds here | No change in the step: 42.6 and 42.6; on 32 slabs 99.2 and 99.0. Kept, since a wait of 100 ms takes a third of the naps by a count. Only the star has them, as MPI moves long messages only in polls |
| Strips copied without a call | Such copies took 3% of the half box's profile. The gain was not resolved |
| Skipping the weak modes that come back as zeros | 2% of the own share, or 0.1 ms. Not kept |
| Real radices 17, 19 and 23 in registers | Cosines of 68 x 72 from 0.30 to 0.26 ns. Not kept, since it would change exact steps' bits for 1% of a step |

## All together

These single runs have [the codec's changes](taps-by-memory.md) too, and their errors were 0.68 to 0.82 of the limit. Each cell has the median and the mean in ms, without the first 32 steps and a look.

| | 0.4 | Before | Now |
| --- | --- | --- | --- |
| Half box at 25 MB/s | 99.3, 100.9 | 42.1, 42.4 | 41.2, 41.7 |
| At 100 | 76.5, 76.1 | 30.3, 32.3 | 30.7, 31.9 |
| `bench/kspace`, 192^3 on four machines at 25, both sides at once | 153.6, 157.9 | 83.4, 85.6, an hour before | 80.9, 84.1 |
| Again, with their cores swapped | 152.0, 153.2 | | 72.1, 72.5 |

**So late steps gained only 2% here at 25, where the first table promised 5, and nothing at 100.** An earlier run of the old design took 45.1, so single runs cannot settle it. The p99 was 1.4 times the median, and is not better.
`lab_pencils` itself had no quiet cores.

## Not built

- **The own share before the answers.** By a count it costs a quarter more of that stage, and leaves over half of it to do afterwards.
- **Two half blocks in turn,** which would hide half of the passes along z. By a count, their second set of edge modes takes most of that back.
- **Even cuts that avoid primes.** Fitted boxes do. Others would change, and some old stores need theirs.
