# The hubs' arithmetic: parity, groups, and a stall in a call

## The problem

At the lab's shape, coupling and projecting were the stages furthest over their floors: 1.05 and 0.67 ns a cell, against 0.11 and 0.20.
Coupling took 24.4 products a cell along each axis, which is 0.49 ns at 197 GFLOP/s. So half its time was too many products, and half was not products at all.

## Method

`one_rank` on a busy Zen 5, where one program's time moved by up to 40%. Each variant was a program of its own. They ran in turn, two to six times, and a stage's figure is its least, in ns a cell.
Differences under 0.1 are within the noise of the larger stages. *Lab* is 6,300^3 on 64 x 64, and *rig* is 384^3 on 4 x 4. These runs still sent a block whole along both axes; sending it once moves a projection from a hub to the owner.
`one_rank` has no peers and checks no answer. That is checked [apart](#accuracy).

## What each change gained by itself

| Change | Stage | Lab | Lab, k-space | Lab, AVX2 | Rig |
| --- | --- | --- | --- | --- | --- |
| 1. Parity | Products | 24.4 to 20.3 | 46.4 to 36.1 | | 14.8 to 7.8 |
| | Couple | 0.99 to 0.88 | 1.65 to 1.59 | 2.26 to 1.62 | 0.35 to 0.31 |
| 2. Lines by reference | Project | 0.55 to 0.28 | 0.75 to 0.56 | None | 0.26 to 0.21 |
| | Couple | 0.88 to 0.73 | None | None | 0.31 to 0.24 |
| 3. Fetching a hub's next lines | Couple | 0.73 to 0.59 | 1.66 to 1.20 | 1.82 to 1.72 | None |
| 4. A gain's weights in registers | Own share | 0.83 to 0.76 | 0.88 to 0.83 | 1.65 to 1.53 | 0.75 to 0.68 |
| 5. Six rows of two vectors, where registers are few | Project | | | 0.67 to 0.55 | |
| 6. Moments of groups | Products | 20.3 to 16.2 | 36.1 to 30.4 | | None |
| | Couple | 0.56 to 0.52 | None | 1.25 to 0.88 | None |
| 7. Switching only the vector unit's modes | Update | None | None | | 0.41 to 0.37 |
| 8. A corner from modes that are sent anyway | Products of projecting | | 11 fewer, by count | | |

1. A block's two neighbours are mirror images, if they are equally thick. The sum and the difference of their modes then each reach only the even modes or only the odd, as the block's own do.
   Moments are now found for each parity. A block's inputs are listed in L1 and summed in one pass, and like blocks share their matrices. Nothing assumes the symmetry: entries under the usual floor are dropped, and charged.
2. `Matrix::apply`, which only forwards its arguments, took 5% of the lab's arithmetic. It copied them with wide loads of what the caller had just stored in narrow ones.
   We think that such a load waits for all earlier stores, and so for the last call's misses; the host has no counters to show it.
3. Two lines of 64 blocks hold 160 kB of modes, so a hub's unit does not stay in L2.
4. The kernel branched twice for each point and kept its addresses on the stack. There is now one for each number of profiles.
5. Twelve rows of one vector load an entry for each product.
6. What distant blocks add to four adjacent ones has low rank. Groups of 4, 6, 8 and 12 need 16.2, 16.4, 16.7 and 17.7 products. Coupling two or three blocks on each side directly, in place of one, needs 16.4.
   A group is factored only where that saves products. What is left out fell from 8.1e-11 to 6.4e-11. Planning rose from 0.16 s to about 0.2. On 64 slabs of 6 planes, coupling went from 1.34 to 1.02.
7. `fegetenv` and `fesetenv` were 1.3 to 1.9% of the rig's profile. They also switch the x87 unit, which is now done only if its modes or flags are not the default.

On AVX-512, 4 and 5 changed no digit of a long run's errors. Blocks of 24 x 48, of 163 x 163 and of 6 x 384 were no slower than before, within 1%.

## What lost

| Tried | Result |
| --- | --- |
| Coupling block by block, with one list of inputs for all convolutions and each gain applied from L1 (146fe041) | We expected 0.25 on k-space. Couple went from 1.07 to 1.10 there, from 0.52 to 0.59 for the Laplacian, and from 0.22 to 0.26 on the rig. A gain's call for 20 points probably costs what L2 did |
| Fetching 2 kB ahead in sbx-wave's update | 0.37 to 0.42 on the rig, and 0.42 to 0.47 at the lab |
| Fetching half of the own share's next lines during the expansion of modes | At the lab, 0.89 to 0.76 in one set of runs, but the code without it also gave 0.76. Nothing on the rig |

## Accuracy

`Couplings.MakeTheConvolutionOnLinesOfManyBlocks` holds lines of 2 to 37 blocks to plain sums, within a fifth of the cut.

sbx-wave ran 50,000 float32 steps on 152 x 12 x 16, in speeds of 2,985 to 3,015 m/s, by `fft` under `compress = "always"`, with no restart. Errors are shares of their limits, against an exact run.

| Code | Slabs | State | Traces |
| --- | --- | --- | --- |
| Before | 5 | 0.787 | 0.066 |
| With 1 to 7 | 5 | 0.787 | 0.066 |
| With all, and each block sent once | 5 | 0.788 | 0.066 |
| The same | 12 | 0.792 | 0.067 |

Twelve slabs use the moments of groups. A first try at them ran out of its 300 s on the busy host, after step 40,000. No long run had a k-space symbol, so change 8 had none.

## Result

`python3 -m bench.roofline lab --copies 8 --steps 4`, three times in turn, under a load of about 100 on the host's other cores. These are means, in ns a cell. The later code also sends each block once.

| Symbol | Before | After | Median over a floor of 2.4 |
| --- | --- | --- | --- |
| Laplacian | 4.94, 5.46, 5.25 | 4.37, 4.30, 4.70 | 2.19 to 1.82 |
| k-space | 6.90, 6.74, 7.35 | 5.31, 5.11, 5.55 | 2.88 to 2.21 |

The aim was 1.8, so the Laplacian just misses it and k-space misses it clearly. That floor is for 18 GB/s. The host's memory gave from 9 to 23 in these minutes, so the tool's own ratios, 1.0 to 2.2, say little.
In the run with the lowest floors, coupling was 6.9 times its floor, the own share 2.2 and the way back along z 2.1. Float64 was not timed, since `one_rank` has none.

## What is left

- Coupling is still several times its floor, which counts four products a cell. [Coupling by faces](star.md#not-built) would make the neighbours diagonal, and a second level of groups would cut the far products again.
- The passes along z are unchanged. The way back and the update together move 20 bytes in 0.7 ns on the rig, so memory bounds them.
- The own share is the sum of its parts: cosines 0.31, expansions 0.2 and the gain. On AVX2 it takes twice as long, as the arithmetic does.
