# The return leg of a transpose

## The problem

The release coded the return of a paired transpose as a whole block, less a prediction from an echo of
what went out. That took 4.7 ns a value at the two ends for 0.8 bits, and 11 to 14 bits of memory at
each end. On 16 machines a step took 40 ms, of which the physics needed 3.7.

## Whose values make the own share

The return now carries only edge modes, and the block's owner adds its own share.

| The own share is taken from | Cost |
| --- | --- |
| What the receiver got | The sender must decode its own block. Chunks are coded while other terms add to the result, so the order of sums follows timing, or else it needs an array more |
| **The owner's exact values** | None of that |

The first was written, and dropped before it ran. The second has a further effect, which is **part of
the gain and no merit of the codec**: the noise of the way out reaches the result only through the
edge modes. At 32 planes the checks then allow 14 times the white noise, an rms of 2.7e-5 of the
block's own; shaped in time, the declared bound is about 1.3e-4 of it. The block still arrives whole,
with the same noise everywhere. Spending bits only near its faces would be `edges` under another name.

We expected 3 bits a value from that, and got about 1. The release already gave coarse noise to the
smooth modes, where the signal is. And the return now carries the way out's noise, which no predictor
foresees: 42 bits a line, against 36 for all of `edges`. Late steps of a filled box, four blocks of 32:

| Bits a cell | The release | Modes back | Edges |
| --- | --- | --- | --- |
| Within 5%, 128 x 64 x 64 | 4.37 | 3.69 | 1.10 |
| Rough, the same | 2.97 | 2.37 | 0.75 |
| Rough, 128 x 96 x 96, with noise shaping | 3.27 | 2.51 | 0.76 |

## Three faults that this brought

**The price of the noise.** The checks price one use at a time, with the others exact. An exact return
went as whole blocks, so the way out was priced a hundred times too dear. The reverse would have been
a wrong answer. The route now returns modes whenever either leg has noise.

**The mean.** A derivative sums to 0, but own shares from two sets of values don't cancel. In a
periodic client the error's mean was 1.2 times its rms after 1,500 steps; sbx-wave hid it, since it
puts its mean back.

| Cure | Cost |
| --- | --- |
| Give the own share columns that sum to 0, through the first mode | Half as much harm again from the way out |
| The same through the constant | One more loud mode, about a sixth of the return |
| Have the decoder restore a weighted sum | It could pass `block_bound` |
| **Carry each block's sum in the mean of one mode** | No bits, and one row more of a matrix |

The figure is now 0.0003.

**Errors that follow the data.** Only noise at a block's faces harms, and the ledger assumes that it is
spread evenly. Rounding noise is. But a faint group is sent by chance, and its error has the shape of
the data, which in a quiet block is old noise near the faces. A line of 2,048 in 16 blocks, with four
shots, ended at 9.8e-4 where the ledger said 7.1e-4. With 1,024 in 8 blocks:

| Sent by chance | State error | The ledger's | Bits a cell |
| --- | --- | --- | --- |
| As for any block | 8.5e-4 | 7.0e-4 | 3.03 |
| Tiles only if 16 times fainter | 8.5e-4 | 7.1e-4 | 3.03 |
| **Groups only if 4 times fainter** | 7.5e-4 | 7.5e-4 | 3.08 |
| Nothing | 7.6e-4 | 7.8e-4 | 3.13 |

Such a group errs by at most a twentieth of the allowance, which about covers an error that lies
wholly in one plane of a tile. In a filled box it costs 0.3% of the bytes.

## Where a step goes

Sixteen four-core machines with a round trip of 2 to 3 ms, 64 ranks at 25 MB/s, 384 x 320 x 320. The
times are rank 0's, in ms, over the last 100 of 400 steps of one run:

| Part | Time | Of that, in the exchange |
| --- | --- | --- |
| Coding and sending the blocks | 4.2 | 4.2 |
| Along z | 1.8 | 0.9 |
| Along y, within the machine, and decoding what arrives meanwhile | 7.7 | 7.1 |
| The own share | 0.7 | 0.1 |
| The lines, and sending their modes | 4.1 | 3.1 |
| Waiting for the modes, and adding them | 15.7 | 15.2 |
| The update | 1.0 | |

The bytes needed 9.5 ms, and the arithmetic under 4. So the rest is the chain of two legs, each of
which ends when the slowest of 16 machines does. Joining small blocks, or not, changed nothing; nor
did a wide window with one stage in place of two. The exchange within a machine now goes last, inside
the wait for the modes.

## What `Run::pair` lost

A client's own operator may differ from its stated taps by 1e-5, and has its own round-off, so its
return cannot be cut to edge modes without a bias. Coding the whole rest needs the block at both ends:
64 bits a value outside the codec, which is all of the default allowance. So `Run::pair` now only
weights the way out, and a solver that wants the short return calls `Derivatives`.

## What it gains

Late steps of boxes filled by 171 shots, in ms, at 25 MB/s a rank on the rig. Each is one run of 600
steps on a 32-core machine that ran nothing else, and whose cores were about half as quick as those
above. The accuracy was checked in other runs.

| Workload | The release | Modes back | Edges | Edges with no codec | Raw's bytes need |
| --- | --- | --- | --- | --- | --- |
| `marmousi_closed` | 18.5 | 17.7 | 9.7 | 41.5 | 100 |
| `rough` | 13.3 | 12.3 | 6.4 | 22.8 | 61 |
| `low_contrast` | 12.4 | 12.1 | 6.2 | 19.6 | 61 |

**The aim of 1.5 times the release was missed.** In the first row the codec's time fell from 12.0 ms to
7.3, but the arithmetic rose from 3.1 to 5.6: the own share and the modes moved there, and FFTs with no
bias cost more. On the 16 machines the step went from 40 ms to 34, before the exchange within a
machine was moved; that was not timed there.

What is left, each worth a few percent by the profile: the lines' FFT could give way to the coupling
matrices, and the own share could share a pass with the modes that come back. Edge modes within a
machine would save about a sixth, but a client that asked for transposes did not ask for them.
