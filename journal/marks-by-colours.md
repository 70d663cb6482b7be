# Marks by five colours

Written by a model. The code is `src/verify/colour_marks.cpp`. [one-experiment.md](one-experiment.md) says what marks are for.

## The problem

The marks were 9.1 of the 22.8 raw steps that a first start sent, and 10 of its 18 steps at full price. Each array took two random halves of its nodes, with four draws and a twin for each.
Four draws are needed where a node hears only its neighbours: their random sum may be near 0, and its level then drowns in round-off.

## Options

| Design | Steps for an array | Result |
| --- | --- | --- |
| Two halves, four draws | 10 | The old one |
| Two halves, two draws, and tiles a quarter as large | 6 | Not built. A level's round-off is 2.2 times as large, with a heavy tail, and the marks take four times the room |
| Five random classes, one draw | 6 | Not built. With a 7-point stencil, about 1.6% of the nodes would hear all their neighbours in one step |
| Five colours, with the whole probe for their twin | 5 | Not built. Its round-off is that of each node's own value, which would hide a soft cell |
| Exact edge modes on the star | 10 | A lossless step on the star sends half of a raw one or more, and its cut depends on the boxes |
| **Five colours on a lattice, one draw** | 6 | Chosen |

A node's colour is `3 x + 2 y + z` modulo 5, so its nearest neighbours have the other four. It still hears them in four steps. It hears itself in one, which is enough, since no value of the probe is under half
of the largest. One level is of the four, and one of all five. A twin of the first colour samples the round-off, which is kept as one byte a node.

The halves stay for older stores, and for receivers that read more than the probed arrays.

## What each sees

One random cell of a float32 `Basin` of 96 x 96 was edited before a resume, with 16 seeds. The resumed program also rounded otherwise. These many were refused, by halves; by colours:

| Laplacian | The cell's stiffness | No edit | By 1e-4 | 3e-4 | 1e-3 | 3e-3 | 1e-2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stencil | As the rest | 0; 0 | 12; 13 | 16; 16 | 16; 16 | 16; 16 | 16; 16 |
| | 1e-2 of that | 0; 0 | 0; 0 | 12; 10 | 16; 16 | 16; 16 | 16; 16 |
| | 1e-4 | 0; 0 | 0; 0 | 0; 0 | 6; 4 | 16; 16 | 16; 16 |
| FFT | As the rest | 0; 0 | 0; 0 | 16; 16 | 16; 16 | 16; 16 | 16; 16 |
| | 1e-2 | 0; 0 | 0; 0 | 0; 0 | 16; 16 | 16; 16 | 16; 16 |
| | 1e-4 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 10; 15 | 16; 16 |

They differ only at the edge of what either sees, and both ways. The table is from before the second change below, which only tightened a limit.
A change of 3e-7 to every cell's stiffness or damping is refused by colours on both Laplacians. The halves passed one of those four, and both pass 1e-7.

## Wrong guesses

- **The old floor under a norm would do.** One draw gives smaller norms than four, so the softest cell was refused 1 and 12 times where the halves gave 6 and 16. The floor is now half as high.
- **The plain sum needs a margin of `sqrt(5)` for the nodes that the twin leaves out.** A damping that was 3e-7 higher everywhere then passed, which the halves refused.

## Other boxes

The marks are sums over tiles of the whole grid, and their certificate's key has a real step's bits. So the key no longer has the boxes, and a shot with other cuts on as many ranks takes no marks.
The prices and the twin stay with their boxes and machines: noise enters at the cuts, so other cuts reach other modes. The ladder's and the energy's keys are digests of local steps, which depend on the boxes.
