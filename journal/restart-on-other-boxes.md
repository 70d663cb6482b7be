# A restart on other boxes

Such a restart now [repeats the tests of linearity and of the energy](comparing-by-the-star.md). The comparison with the store has only a faint and a loud probe, and does not imply them.

## The problem

With no spare, `sbx-wave`'s mesh turns from 4 x 2 to 2 x 4, and the restart sent 15.7 raw steps. Seating by speed cuts the boxes anew on purpose, so this is no rare case.
The link's counter around each check showed where the bytes went. All figures are raw steps of `python3 -m bench.bill`, one run each, on a host too busy for its seconds to count.

| Part | Before | Now |
| --- | --- | --- |
| Loading the checkpoint, and mending its copies (the rest of the total) | about 0.4 | about 0.4 |
| The witness's step, whose bits are the same on any boxes | 0.9 | 0.9 |
| The answer to a faint probe | 0.9 | 0.4 |
| The receivers' samples and the energy | 1.2 | 0.1 |
| The ladder and the energy's test, only to feed the pricing | 4.7 | 0 |
| Pricing | 7.9 | 2.9 |

The floor is the first two rows: [a resume needs one real step](bugs/resume-by-local-steps-alone.md).

## The design

Linearity, round-off and the best shaping belong to the solver, and a launcher's restart has just shown that to be the same. What one use's noise costs depends on the blocks.
So `NoiseChecks::carry_over` measures each use's sensitivity with one kick, and keeps the shape of its bands. It then follows an error as a first start does: that prices a checkpoint, charges the error's rise, and listens at the receivers.
Three steps with exact exchanges read what a shaped error costs, and the prices rise to that.

All is priced anew if the step has other plans, a use that had no price gets noise, the step has several orders of uses, or the shaped error costs over 1.5 times its price. A user's resume on other boxes is too.

| Change | No spare | On a spare | User's resume |
| --- | --- | --- | --- |
| With the real step at every resume | 15.7 | 1.6 | 2.1 |
| Carried prices, and one probe for both the answer and the samples (0.9 of the gain) | 5.7 | 1.6 | 2.0 |
| The proof's energy is rough, and rough calls go by the star (about half of the gain each) | 4.3 | 1.5 | 1.4 |
| The faint probe goes by the star, with exact exchanges | 3.8 | 1.5 | 1.4 |
| An error is followed again (see below) | 5.1 | 1.5 | 1.4 |
| Target | 4, missed | 0.5, missed | 2 |

A restart on the same boxes also takes fewer steps that send little: of the local signature's five it keeps one and adds one at a small size, and four real or local ones that served only a pricing are gone.

Before that last change, one run of that box lost three of nine machines, with 8 ranks on 3 cores. From the kill to the end of the checks took 5.1 s on the spare, and 11.8 and 8.9 s with none, in 7, 33 and 33 test steps.
It stayed lossy and took one pass. Against the exact run its state differed by 8.4e-5, where the ledger said 9.1e-5, and its traces by 1.5e-5.
After it, the same losses on 128^3 took 3.4, 5.4 and 5.6 s, with 78 test steps for each move. The run stayed lossy and took one pass. Its state differed by 8.7e-5, where the ledger said 9.3e-5, and its traces by 1.3e-5.

## Wrong guesses

- We first followed no error on the new boxes (af5ad059), since the first start had heard the first boxes and the audit hears the last. But noise enters at the cuts. After two moves, nothing had heard a receiver next to one of the middle cuts, nor measured how their noise rises. We saw no wrong answer, but the bound rested on less than before. Following it again costs 1.3 raw steps.
- We took the harm of shaped noise to be the solver's alone. With slabs of 43, 32 and 21 rows in place of 32 each, it rose from 0.046 to 0.059, the proof read 1.24, and all was priced anew. So the proof now scales the prices.
- The findings' layout named the machines and the plans' lossy shares, but not the boxes. Other cuts with the same shares would have passed for the same. It now names them.
- The first attempt by the star (9903893f) read 3.3. It recalled the store's tiles within a trial, which counts as a step that reads a series, so the run went on exactly and priced nothing. The bill checks no answer and no mode; only the whole run showed it.
- We expected the witness to fall back on its marks on another mesh. Exact steps go by whole blocks, so their bits are equal. A change that breaks this would cost each such restart the marks.

## Not built

| Idea | Why not |
| --- | --- |
| Mending the copies after the first step | With 4.9 million cells a rank at 25 MB/s, checking and mending took 1.3 s of an 11 s restart, and a spare needs half of that to load its piece. On 32 real machines the whole restore took 0.5 s of 17. Meanwhile a saved checkpoint would have pieces on one disk for twice as long, and the fault tests require two durable copies at `restored`. Small sets now share one round of checks and one of copies instead; that was not timed |
| A rough real step in place of the exact one, which would come near 0.5 | A solver that keeps what it first receives would keep rough values |
