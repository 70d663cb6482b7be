# The bits of plain plans

## The problem

`bench/elastic` makes 36 blocking transposes a step with its own FFTs. Version 0.1 was reported to send fewer bits than 0.2.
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

## A second look

This was after the codec's 16-bit stages. The host had two to three times more work than cores, so bits can be trusted and times cannot.
Each figure is one run. **Nothing in the library changed, and both aims are still missed.**

### Memory

`bench/elastic --compress always --memory-bytes N`, at full size. The bits are the mean of all ranks over steps 61 to 80, with one save.
Errors were not measured here, but memory does not change the values that arrive.

| Allowance | Bits a value | Peak, MB a rank |
| --- | --- | --- |
| The default, about 11 MB: 2.7 bytes a value | 6.38 | 37.5 |
| Twice that | 5.43 | 46.0 |
| Four times | 5.42 | 46.2 |

So unlimited history saves only one bit. At 25 MB/s, 5 times raw is 68 ms, of which the solver takes 29. The rest carries under 4 bits
even if the codec is free. At 100 MB/s, 2.5 times raw leaves 14 ms, and 6 bits alone take 15.

### Version 0.1 is not better

We suspected that 0.1 owed its 4.4 bits to its memory, since its allowance grows with the number of plans. We built this solver
against it, with 36 plans. At 56^3 on four machines the chunks have their full size. These are steps 141 to 200, in the best run of 20 steps.

| Allowance | 0.1 | Today |
| --- | --- | --- |
| 5 MB, about the default's bytes a value at full size | 7.75 | 5.48 |
| 20 MB | 6.69 | 4.66 |

At full size and with its default allowance, 0.1 sent 7.26 bits over steps 61 to 80 in 35 MB a rank, against 6.38 in 37.5. Its checks took
110 s against 22. So we could not reproduce the 4.4 bits with this solver, which was written after that release. We do not know what
solver or settings gave them.

### Other ways to spend the same bytes

The same small case, with 5 MB. The axes were given by a patch, since a plan has no way to state them. Shaping was made to start at once;
with its usual wait, two bands ended at the same bits.

| Design | Bits | Error over its limit | Checks, s |
| --- | --- | --- | --- |
| As it is | 5.48 | 0.88 | 5 |
| The right axes | 5.48 | 0.88 | 7 |
| Shaping in one band, with the axes found by trial | 5.48 | 0.91 | 14 |
| The right axes, and shaping in one band | 5.03 | 0.90 | 9 |
| **The right axes, and two bands** | 4.73 | 0.94 | 15 |
| The right axes, and four bands | 4.64 | 0.96 | 47 |

So the finding above, that axes and shaping gain nothing, does not hold at today's allowance. Together they buy nearly as much as
unlimited memory. Neither helps alone: a block that is read by trial gets white noise, and so is never shaped. This is the
design to build next. It needs the axes to be known before the checks, and a run of 240 steps for each use, or 8,640 here, to
pay for two bands. It would not show in a benchmark of 200 steps.

| Not built | Why |
| --- | --- |
| One price of memory for all of a rank's chunks | Half of the chunks already have prices within a factor of 1.8, and they use 89% of their allowance |
| Moving memory or noise to the loud ranks | It may pay, unlike what we found above. At full size the machines sent 5.3 to 6.9 bits, and a blocking exchange waits for the busiest. Noise can move at most half a bit if half of the ranks are loud, and memory would raise those ranks' peak |
| One history for the way out and the way back | The way back holds another field. The solver's own FFT or its medium lies between any two uses, and a plain plan knows neither |
| A history at the receiver alone, with the sender giving only each point's low bits | It doubles the history, which saves one bit. By estimate, a fixed width that covers five sigma costs 1.2 more than a Rice code |
| Fewer reports of the energy | This solver's energy takes half a step of exact exchanges, so each report or save adds over half a bit to 20 steps. That is about a tenth of a short run's bytes, but reports thin out to one in 256 steps |

### Why the times add

Each exchange has two or three frames of about 17 kB for other machines. The pacer cannot hold them, since its window is at least 96 kB.
But the relay takes them, since it expects a sixteenth of the raw size and they are a fifth. It encodes up to 131,072 values before it
passes any to the gateway, and that is the whole exchange. Sent directly, each frame leaves as soon as it is encoded.

88^3 on 8 ranks and 4 machines at 25 MB/s has the same frames in half of its exchanges. Its errors were not measured.

| Transport | Late step, ms | Bits of the busiest rank |
| --- | --- | --- |
| The relay | 198, 162, 135 | 6.66 |
| Direct, by `SBX_COMBINE=0`, in turns with it | 149, 140, 89 | 6.66 |
| The relay, passing on each frame at once | 180 | 6.66 |
| Direct, with chunks of half the size | 97 | 6.90 |

Direct won each pair, but a busy host punishes the relay's two extra hops, and on separate machines the relay won for `sbx-wave`. So the
rule stays until a quiet host has timed it. The codec now takes about 1.6 ns a raw byte, or 13 ms of a step at full size, which bounds
what overlap can gain. Smaller chunks cost 0.24 bit, or about 2.5 ms on the link.

### `auto` at 100 MB/s

It no longer ended packed. In 500 steps of the same case it packed for one round, after a slow one, and then transformed to the end.
By the prices, the first guess for packing wins once the transform takes over about 2.2 ns a byte. It took 2.0 to 2.8 before the 16-bit stages.

Two other things can keep it raw. At 200 steps the checks only just pay at this rate, by our arithmetic, so time 400 or more. And
once, with 12 ranks on 12 busy cores, the link was read as infinitely fast. A raw run times its link again only if its steps slow down, so it stayed raw.
