# Seeing a change at any size

**The problem.** Five tests held a few sums against the norm of the whole, so what they could see grew with its root. By that formula, a cell of 6,300^3 could change by 12%.

**The rule.** What is large has sums for each tile of 4,096 values. Each rank holds an equal run of them, and a store keeps them once. A resume reads them only if the few sums, or a digest, differ in their last digits.

| What | Tiles are kept if | They are read if | One value must change by about |
| --- | --- | --- | --- |
| The initial state | Always. 0.7 had them only with test steps | Its bits or boxes differ | A tenth of the tolerance, of its tile's variation |
| A declared input | It has over 262,144 values, or a fill value | No order has the stored bits | 3e-4 of its tile's typical value |
| Where sources act | They are as loud as 64 of their loudest node, or as one if over 63 sources share onsets | A step's sum has moved by 1e-7 of that node | 1e-5 of it, and up to 2e-4 in a tile that is full of sources. For a `step(n)`, 9e-4 there |
| Each source's amplitudes | There are over 16 | A step's sum has moved by 1e-6 of a source | 1e-5 of their norm |

The figures in the last column are by formula.

## Sources

**The rule.** Each onset, which is a step in which sources begin, has a sum of its own, as in 0.7. So nothing that begins in another step hides a faint source, and sources that are yet to fire may be edited.
0.7 took a test step for each onset: 5,071 steps for 5,000 in the first job, and 5,052 in the next.

| Option | Outcome |
| --- | --- |
| Fire all together | It refuses any edit of a later shot |
| Fire the sources so far at each save | Not built. It puts a test step in every save and stop, and a loud source still hides a faint one |
| 16 groups from 33 onsets on | Built first. A tester's lists of 100 and 190 sources lost what 0.7 could tell |
| 16 groups from 193 onsets on, and up to 64 onsets apart whose sources a ratio of two firings does not name | Built second: 170 and 134 steps. Sources that overlap used up the 64, so a faint one moved unseen. An edit in a group that had begun was refused |
| **Share test steps only where the results prove that the onsets share no node** | Chosen: 98 and 78 steps, and the sums are 0.7's |

The onsets of a batch are numbered. For each bit of the numbers, those with the bit are fired, and then the others. A node that two onsets reach is nonzero in both halves of some bit, however faint one is.
Any other node spells out its onset's number, and has the value which that onset gives it alone. The test is for exact zeros, so it has no threshold. 5,000 onsets take 26 steps.
A batch with a shared node, or over 2^17 nonzero values on a rank, is split in four by every fourth onset. One of 32 or fewer is fired one by one.

Where all sources share nodes, as when they pass through a transform, that is 0.7's step for each onset, and about 2 more for each split. `sbx-wave` with 1,600 sources on a plane, in 400 onsets, took these test steps:

| `positions` | 0.7 | With groups | Now |
| --- | --- | --- | --- |
| `nearest` | 527 | 151 | 276 |
| `exact`, whose stencils overlap | 526 | 209 | 541 |

Batches that were chosen by the sources' places could do better for stencils. Where all share their nodes, no fewer steps can do. With fewer firings than onsets, some mixture of them is in no stored sum.
A sum that mixes a past onset with a later one cannot tell an edit of the one from an edit of the other.

Groups remain only for the tiles of wide onsets: at most 32 of successive onsets. A group whose sources differ in strength is fired again with all equal. If a later onset's own sum shows an edit, its group's tiles are not read.

**A `step(n)`** has tiles for 16 steps, which missed an impulse in any other. Each step now also has its sum in 16 parts, and each cube of 8^3 nodes falls at random into one.
The round-off of many sources moves all parts, and a moved source only some. A part may move by 5e-5 of the strongest node, and by 64 times what the steadiest quarter has.

| Option | Outcome |
| --- | --- |
| Tiles for every step | Steps times tiles: 12 GB a rank and array for the lab's job |
| Tiles summed over groups of steps | Not built. The sweep's log cannot hold them, so a sweep that is cut would have to begin again |
| A sum of fourth roots | Not built. By formula, the noise's own values near 0 give it half the impulse's signal at 100,000 sources, and more beyond |
| **Parts** | Chosen. They take no test step, and the sweep's log holds them |

Sums of each source's amplitudes could have been carried in every checkpoint, as for a run with no test steps. That is 16 bytes a source through rank 0 in each save. They are kept once, over all steps, and are read only on suspicion.

## Inputs

I first tiled only the surest order. A uniform model has the same bytes on every rank, so that was the order of copies, which the edit of one cell took away. The order by rank now follows any that ranks share.
On other boxes the values may lie in an order of their own. So tiles prove a change there only if the few sums are near or seven eighths of the tiles agree, and a digest that no order changes differs too.

Bytes of no type counted as changed only if they had both as floats and as doubles. But any edit of a float is under 1e-6 of the double whose low half it is.
The low half of a real double is noise, and as a float it is over 1e12 or under 1e-12 in two cases of three. If the low halves are that wild at most twice as often as the high ones, the reading as floats counts.
A change in a few tiles is then an edit. Any other passes only in a launcher's restart, or if test steps show the same step. That asks needlessly of about a third of lone or uniform doubles of no type, once they differ by over 16 last digits.
A tighter limit for doubles would have refused every sum that is taken in another order.

## The initial state

A uniform background has no variation, so the round-off of `float` in it was refused at first. The best fit of an offset up to 1e-6 is now taken out.

A gradient has so much variation that a pulse of 100 Pa under 80 cells of water was a harmless share of it. And in an array of one tile, an offset explained any change.
So each tile's sum is also kept in 8 parts, to which its nodes fall at random. The offset is fitted to the parts. No part may move by more than 16 last digits of `float` in the loudest part, plus 32 times the median change of the array.

| Option | Outcome |
| --- | --- |
| Take out a fitted plane | Not built. Layers defeat it, and so does the tester's own background |
| A mark of second differences | Not built. It refuses white noise on a smooth field, and sharp layers hide a pulse from it |
| Hold every tile to the round-off of `float` | Not built. It refuses a state that an iteration or a sum has moved by 3e-6 everywhere |
| **Parts, against the median** | Chosen. A pulse of 30 on a background of up to 3.5e5 shows, in 1 tile and in 19 |

## The checks

The test of linearity had the same fault. The ladder's two relations are now also taken for each tile, with four sums: one alone missed a site in my own test.
A tile that stands eight times out from the rest is confirmed by up to eight exact steps. Probes that are 0.07% larger have the same bend and other round-off, so a stiff medium cannot lose its compression by this.
The test for state that is not protected compares two results value by value, unless their sketches have the same bits.

## Cost

- `sbx-wave` on 128 x 64 x 96 takes one more test step in a start that keeps its signature, and none to confirm a bend. Its stores were 13,684 kB against 13,596 kB, with the release's other changes.
- A first start makes one pass over the initial state, three over each large input, and one for each of the ladder's five steps. Each sends at most 48 bytes for each line of a box, to the tiles' owners. Wide sources take up to 64 more test steps.
- A store gains 16 bytes for each tile of an input, 16 for each tile and test step of wide sources, and 16 a source. On 4,096 ranks of 6,300^3 that is 0.24 MB a rank for an input. A record gains a byte a source.
- An initial state that is not at rest has 64 more bytes a tile, which is 2 MB for a rank of 512 MB in `float`, and one more pass in the first start and in a resume with other bits or boxes. That has 5 more sums.
- A `step(n)` with wide sources stores 128 bytes a step. Any `step(n)` takes one more pass over the lines that its sources reach in each step of the sweep, and an entry of the sweep's log grows from 72 to 208 bytes.
- An input of no type takes one more pass and sum for each of its orders, unless its summary is recalled.
- A restart with the same bits on the same boxes has one more sum of 8 bytes. It no longer recalls or takes the initial state's tiles.

## What is left

- A faint source of a `step(n)` can move unseen if the round-off of all the others changes in the same start, or if it spans dozens of cubes. A launcher's restart compares no parts.
- So can a pulse that is under about 3e-5 of its background: see [a copy of the start](a-copy-of-the-start.md).
- [A float beside doubles](bugs/a-float-beside-doubles-was-missed.md) is missed if it changes by under 1% in a few structs of no type.
- A finished store of 0.7 has no tiles of its inputs or sources, and gains them only with its next step.
