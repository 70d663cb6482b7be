# A short run spends less of its budget

Written by a model. The rule is `budget::thrift_for_audit`.

## The problem

A closed box of 2,000 steps took 760 to 950 more for the audit of its traces. [The early end](reading-the-real-traces.md) cannot help it: the band that must be quiet holds the wavelet's own low frequencies, at 10^5 times the error there.

The same runs sometimes took their verdict by whole blocks. With the budget spent, the balance has no room, and its scatter was 1.8 times its limit. So four samples by the star decided by chance.

## The choice

The audit charges the ages to come by the cube, from a level that grows linearly. So it ends at about `0.45 sqrt(s)` of the run, where `s` is the share of the budget that was spent. The bytes go as the logarithm of `s`.
If one more bit for each noisy value costs a share `b` of the bytes, the best `s` is about `10 b^2`.

| Exchanges | `b` | Best `s` | |
| --- | --- | --- | --- |
| The star | 0.04 to 0.07. Its whole blocks are at their cap of 2e-4, so only edge modes get finer | About 1/20 | Chosen |
| Plain plans | About 0.2, by estimate | 0.4 | It would gain 3%, so they are left alone |

A step never gets less than in a run of 40,000 steps at the default tolerance. Below that, whole blocks get finer too: in a trial, a 16th of the budget of 50,000 steps cost 50% more bytes.
The share applies before the cap for a fading field, which is lower still. So a shot in a sponge is as it was. It depends on no timing, and less noise detects nothing less.

## By itself

`bench.overhead box_shot --grid 192 192 32`, one run of each shot on a busy host.

| | Audit steps | Verdict steps | MB | Error of the traces | Overhead |
| --- | --- | --- | --- | --- | --- |
| First shot, before | 950 | 13, of which 8 by whole blocks | 303 | 7.3e-5 | 133% |
| After | 200 | 5 | 331 | 1.9e-5 | 104% |
| Later shot, before | 760 | 5 | 288 | 7.1e-5 | 92% |
| After | 200 | 5 | 314 | 1.8e-5 | 70% |

## The balance

With the audit short, the balance was the largest cost of a long run on a small grid, since a step by whole blocks takes 20 plain ones. It had only four samples by the star, for fear of that route's bias.
But I measured the bias at 0.16 of the limit of 50,000 steps, with a doubt of 0.45, and the test of the mean ends a biased attempt anyway. So it now stays on the star for up to an eighth of the run's steps.

| Steps allowed on the star | Verdict of `long` at 96 x 96 x 32: steps | Seconds | The run's overhead |
| --- | --- | --- | --- |
| A 128th, my first guess | 1,384, nearly all by whole blocks | 38.7 | 78% |
| A 16th | 3,217. It gave up just before it would have passed | 46.9 | 94% |
| **An eighth** | 2,053 | 12.6 | 43% |

Those are single runs. The steps that it needs fall as the grid grows, since round-off averages out over the nodes.

Its samples used to grow eightfold in each round, with 16 in a round. They now grow by the ratio of their scatter to their limit, which is what one more round needs. The limit for a step, and the test of the mean, are the same.
My first version could lengthen them only while 128 were left. On 64 x 64 x 16 nodes and 50,000 steps it jumped to 160 steps, needed three times that, gave up, and took a twin of 67,677 steps. It may now lengthen them while 32 are left.
