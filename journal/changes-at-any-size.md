# Seeing a change at any size

**The problem.** Five tests held a few sums against the norm of the whole, so what they could see grew with its root. By that formula, a cell of 6,300^3 could change by 12%.

**The rule.** What is large has sums for each tile of 4,096 values. Each rank holds an equal run of them, and a store keeps them once. A resume reads them only if the few sums, or a digest, differ in their last digits.

| What | Tiles are kept if | They are read if | One value must change by about |
| --- | --- | --- | --- |
| The initial state | Always. 0.7 had them only with test steps | Its bits or boxes differ | A tenth of the tolerance, of its tile's variation |
| A declared input | It has over 262,144 values, or a fill value | No order has the stored bits | 3e-4 of its tile's typical value |
| Where sources act | They are as loud as 64 of their loudest node | A step's sum has moved by 1e-7 of that node | 1e-5 of it, and up to 2e-4 in a tile that is full of sources. For a `step(n)`, 9e-4 there |
| Each source's amplitudes | There are over 16 | A step's sum has moved by 1e-6 of a source | 1e-5 of their norm |

The figures in the last column are by formula.

## Sources

0.7 took a test step for each step in which sources begin, so that those yet to come could still be edited. For 5,000 that was 5,071 steps in the first job and 5,052 in the next. It is now 170 and 134.

| Option | Outcome |
| --- | --- |
| Fire all together | It refuses any edit of a later shot |
| Fire the sources so far at each save | Not built. It is exact, but puts a test step in every save and stop |
| 16 groups from 33 onsets on | Built first. A tester's lists of 100 and 190 sources lost what 0.7 could tell |
| **A group for each onset up to 192, or up to 32 in a list of over 1,024. Beyond that, 16 groups** | Chosen |

The store says which source is in which group, so round-off cannot move one to another. A group whose sources differ in strength is fired again with all equal.
If a group differs that has only begun, sbx cannot tell which part did. It refuses, and names `SBX_ACCEPT_CHANGED_INPUTS`.

A step may scale a source until its group's sum hides it. To find those, all sources are fired twice, the second time each by a factor of its own. At a node over 1e-3 of the loudest, the ratio of the two results names the source that is heard there. The first 64 onsets with a source that no node names are groups of their own, which needs no change of format. A list in groups pays two test steps, one for each such onset, and up to 64 for sources that share an onset. Each rank notes up to 2^20 nodes of each array meanwhile, at 16 bytes each.

Sums of each source's amplitudes could have been carried in every checkpoint, as for a run with no test steps. That is 16 bytes a source through rank 0 in each save. They are kept once, over all steps, and are read only on suspicion.

## Inputs

I first tiled only the surest order. A uniform model has the same bytes on every rank, so that was the order of copies, which the edit of one cell took away. The order by rank now follows any that ranks share.
On other boxes the values may lie in an order of their own. So tiles prove a change there only if the few sums are near or seven eighths of the tiles agree, and a digest that no order changes differs too.

## The initial state

A uniform background has no variation, so the round-off of `float` in it was refused at first. The best fit of an offset up to 1e-6 is now taken out.

## The checks

The test of linearity had the same fault. The ladder's two relations are now also taken for each tile, with four sums: one alone missed a site in my own test.
A tile that stands eight times out from the rest is confirmed by up to eight exact steps. Probes that are 0.07% larger have the same bend and other round-off, so a stiff medium cannot lose its compression by this.
The test for state that is not protected compares two results value by value, unless their sketches have the same bits.

## Cost

- `sbx-wave` on 128 x 64 x 96 takes one more test step in a start that keeps its signature, and none to confirm a bend. Its stores were 13,684 kB against 13,596 kB, with the release's other changes.
- A first start makes one pass over the initial state, three over each large input, and one for each of the ladder's five steps. Each sends at most 48 bytes for each line of a box, to the tiles' owners. Wide sources take up to 64 more test steps.
- A store gains 16 bytes for each tile of an input, 16 for each tile and test step of wide sources, and 16 a source. On 4,096 ranks of 6,300^3 that is 0.24 MB a rank for an input. A record gains a byte a source.
- A restart with the same bits on the same boxes has one more sum of 8 bytes. It no longer recalls or takes the initial state's tiles.

## What is left

- A `step(n)` has tiles for only 16 steps, so a faint source that fires in none of them is held to 1e-5 of all the others' norm.
- In a group of several onsets, a source under 1e-5 of the loudest shows only if it is among the first 64, or its onset is among the 64 that stay apart. Sources that overlap can use those up.
- A small pulse on a steep background is within a tenth of the tolerance, and passes.
- A finished store of 0.7 has no tiles of its inputs or sources, and gains them only with its next step.
