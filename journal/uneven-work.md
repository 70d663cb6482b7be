# Uneven fields and unequal machines

With one loud region, 0.1 had half the speed-up of an even field, since every rank waited for the busiest link. The aim was 80%.
Processors also differ by 2 between machines. We tried a remedy for each, and kept neither.

The host was busy, so these are bytes and profile samples from single runs, not step times. All but the last two rows of the table predate the FFT in cosines.

## One loud region

This is `uneven` on 8 machines of one rank, in steps 1,300 to 1,750. The even field is the same rock, periodic, with four shots far apart.
Codec times compare only within a row.

| Way in | Field | Busiest link, kB a step | Quietest sender | Codec on each rank, ms |
| --- | --- | --- | --- | --- |
| Transposes | Even | 298 | 291 | 3.8 to 4.3 |
| | Uneven | 319 | 193 | 3.4 to 3.6 |
| FFTs | Even | 276 | 269 | 2.7 to 3.3 |
| | Uneven | 389 | 192 | 2.6 to 3.0 |
| | Uneven, budget moved | 348 | 225 | 4.4 to 5.0 |
| FFTs in cosines | Even | 232 | 227 | 2.3 to 2.7 |
| | Uneven | 349 | 174 | 1.9 to 2.2 |

The codec's work is even, so where the cores set the step a loud region costs nothing. Where the link sets it, transposes keep 93%.
**FFTs kept 71%, and 66% in cosines, which misses the aim.** Every machine receives alike, and only the loud one's sending stands out.

To see the most that the budget could do, we scaled each rank's noise by hand, at the same total: 1.8 times on the loud rank, down to 0.5.
That gave 79%, for 4% more bytes in all. [An automatic version](stragglers.md) had gained nothing by transposes.
It was not kept. It triples the noise's variance beside the sources, while the prices and the audit of traces measure noise that is even.

A thinner block for the loud region was not tried. The layout is fixed before the first step, and the waves move.
With more machines the loud one stands out more; that was not measured.

## Blocks sized to machines

> Boxes are now [cut to fit](seats-by-speed.md).

By FFTs in 8 slabs, we gave one rank 18 planes and the others 34. Its work fell only to 0.76 of theirs, since every rank still transforms an equal share of lines along x.
If that machine were half as fast and set the step, the step would shrink by about 22%. But the bytes rose from 270 to 490 kB a link.
We suspect that the thin rank's smaller memory allowance cost every block its history, and did not look further.

It was not kept, for that and for three more reasons:

- In a mesh a rank's thickness is its whole row's. At 64 x 64 a row has 16 machines and a column 64, so no one machine can be relieved.
- The slowest machine changes from minute to minute on these clusters, and a layout lasts until the next start.
- A layout that follows a timing differs between starts, and each new one has its noise priced again.

A machine that is 2.3 times slower than the median [is replaced](slow-machines.md) instead.
