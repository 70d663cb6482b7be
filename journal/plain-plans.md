# The bits of plain plans

## The problem

`bench/elastic` makes 36 blocking transposes a step with its own FFTs. Version 0.1 sent fewer bits than 0.2, with far more memory.
The aim was 5 and 2.5 times raw at 25 and 100 MB/s, in 1.5 times raw's memory.

## What sets the bits

72^3 on eight machines of one rank, 160 steps. The bits are those of the busiest rank in the last round. Every run ended at 0.88 to
0.93 of its limit on the error.

| Change | Bits a value | Memory over raw |
| --- | --- | --- |
| None: 1.5 bytes of history a value | 8.00 | 1.21 |
| The right axes, given beforehand | 7.95 | 1.19 |
| Shaped noise, as in a run of 5,000 steps | 7.97 | 1.24 |
| Both | 7.93 | 1.18 |
| **Twice the history** | 6.10 | 1.40 |

We had expected the axes to matter, since the encoder's search ends on odd readings for a quarter of the chunks. They do not, so no way
to state them was added. Shaping gains nothing with so little memory, so a spectral reading no longer has to beat it by a bit.
The busiest rank sent only about 3% more than the mean, so moving memory or noise between ranks was not built.

## Where the memory went

| Finding | Change |
| --- | --- |
| About 13 MB of a raw rank's memory does not depend on the grid, and the allowance left it out | 5 MB more |
| With 10.3 MB of histories, the heap had 4.5 to 7.6 MB of holes. Histories all grow together, so none fits the hole that another leaves | A freed history's pages go back to the system. The peak fell from 1.57 to 1.39 times raw's |
| With checkpoints off, `sbx-wave` measured its allowance against a smaller raw run, and sent twice the bits | It always measures against a run that saves |

Both gains are a larger share of a small rank's memory than of a large one's.

## The result

112^3 on 16 ranks and 8 machines, 200 steps, on a quiet 32-core host. Raw was timed once, over 8 steps. The error was 0.88 of its
limit, the memory 1.49 times raw's, and the verdict `balanced`. These figures are from before the codec's 16-bit stages.

| MB/s | Raw, ms | sbx, ms | Over raw | Bits |
| --- | --- | --- | --- | --- |
| 25 | 341 | 113.5, 113.7, 116.5 | 3.0 | 6.3 |
| 100 | 107 | 67.7, 79.8 | 1.6, 1.3 | 6.4, and packed |

Both aims were missed. At 25 MB/s the solver takes 29 ms, the codec 24 and the link 66, and they simply add: a blocking exchange of
two or three chunks overlaps nothing. With no time in the codec at all, 5 times raw would need under 4 bits, which 1.5 times the memory does not buy.
