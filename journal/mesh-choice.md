# Choosing the mesh

> This work was [taken out](speed-work-taken-out.md) for 0.4, and has come back. Since then [each block crosses once](each-block-once.md).

## The problem

0.3 kept each row of the mesh within a machine wherever it could. Its model gave every value that is sent the same cost, however thin the block. On 1,512^3 and 64
machines it chose 64 x 4, which took 832 ms a step, where 16 x 16 took 682. The star makes thin blocks dearer still: its cosines go out coarsely, and
most of the bits are for about 20 edge modes a line, however short the line.

## The runs

They are by `"fft"` on 16 four-core machines at 25 MB/s a rank, with the mesh forced. Each is one run of the first star, on busy hosts, and passed the check of its traces.
*Bytes* are out and back, for each value of a block that crosses machines.

| Grid | Mesh | Thickness | Peers on other machines | Sent, kB a rank | Bytes | Median step, ms | Mean | Mean work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 756^3 | 16 x 4 | 47 | 15 | 1,590 | 0.25 | 241 | 257 | 135 |
| 432^3 | 32 x 2 | 13.5 | 30 | 640 | 0.54 | 85 | 99 | 40 |
| | **16 x 4** | 27 | 15 | 370 | 0.32 | 52 | 53 | 29 |
| | 8 x 8 | 54 | 11 | 470 | 0.27 | 57 | 57 | 30 |
| 216^3 | 16 x 4 | 13.5 | 15 | 70 | 0.47 | 36 | 44 | 7.7 |
| | **8 x 8** | 27 | 11 | 85 | 0.39 | 33 | 38 | 6.9 |

## The model

- Least squares give `0.18 + 4.5 / thickness` bytes, within 15% of each run.
- The three runs on 432^3 give 85 ns for a byte, which is about twice its time on the link, and 0.7 ms for a peer. So a peer costs 8.2 kB, and the default of
  `message_bytes`, 8,192, stays. For 216^3 these predict that 8 x 8 is 1.5 ms quicker, and it was 2.6.
- Projecting, coupling and the rest of the work are the stage clock's times, in the same unit.

It chooses the quicker mesh in both boxes, and by a narrow margin on 432^3. On 1,512^3 and 64 machines it no longer takes 64 x 4. That size was not run again.

| Tried | Result |
| --- | --- |
| Bytes that grow with `min(20 / thickness, 1)`, the share of modes | Blocks of 13.5 have no more modes a value than those of 20, yet took 1.4 to 1.7 times the bytes of those of 27. The model now has no cap |
| `0.15 + 4.9 / thickness`, fitted by eye | It chose 8 x 8 on 432^3. Both meshes with two axes across machines sent more than those with one at the same thickness, perhaps as two legs share the noise. Six runs are too few for another term |

## Who gets which layout

Lossy transposes take the star too, which needs straight rows and columns. So they get this mesh, and no longer one slab for each machine where machines have
unequal numbers of ranks. They keep the old pencils only on a flat grid, which goes by edge modes, where a mesh would leave ranks idle, or where pencils are asked of a prime number of ranks.

Exact steps keep their own model. Under `auto`, `"fft"` now times the links as `"transposes"` does, and takes the exact layout on one machine or on fast links:
the two models now differ too much to let a run that will stay exact have the lossy mesh.

## `sbx plan`

It takes the same bytes, as `0.72 + 18 / thickness` bits for each value that raw sends. With those alone it missed the steps on 756^3, 432^3 and 216^3 by -7%, +52%
and +51%. It still counted a message for each block; with one for each pair of machines, as the relay sends them, it misses by -15%, +14% and +11%.
A free fit of the times came within 9%, but put the solver's own time at nearly 0, so the old constants stay.
