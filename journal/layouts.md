# Bytes before compression

## The question

Which form of the Laplacian, and which division of the grid, send the fewest compressed bytes between
machines? Raw must get its own best layout.

## The form

The Laplacian is a sum over axes. So `u` goes out to whole-x lines and its second derivative comes back:
the field crosses the network twice a step, as real values. A full 3D transform in slabs moves as many
values, and in pencils twice as many unless one of its exchanges stays inside a machine. It was not
built. Its returning data is no simple function of the outgoing block, and the split form's is, which is
what pairing needs. The split form also leaves two axes of local work to overlap with the link.

With `M` machines, any layout whose second exchange stays inside a machine sends `2 (M - 1) / M` fields.
So for raw, slabs tie with one slab a machine, and win by having no second exchange. Square pencils
across machines send up to twice as much.

## The layouts

Measured on the rig at 25 MB/s a rank, over the last quarter of 800 steps from rest, with no
checkpoints. These are single runs on a busy host, and the boxes are not yet full, so compare the columns
and do not quote them.

| Workload | Slabs: planes, MB a step, ms | One slab a machine |
| --- | --- | --- |
| `marmousi_closed` | 16, 2.40, 10.3 | 32, 1.99, 10.8 |
| `rough` | 8, 3.90, 8.8 | 32, 2.25, 6.7 |
| `low_contrast` | 10, 3.62, 10.0 | 40, 2.22, 8.0 |

**Chosen: one slab a machine, cut into pencils.** The same values cross the network in thicker blocks.
Where slabs are thick already and the codec is the limit, as in the first row, the gain only pays for
the extra exchange. After a failure the machines may have unequal rank counts; each then gets a slab in
proportion.

Thicker still is worse. With an earlier codec at 1,000 steps, `marmousi_closed` sent 3.77 MB in 16 slabs,
2.55 in 8 and 4.01 in 4, where the exchange along y also crosses machines.

The shape across the block matters less. In those runs:

| Block, x by y by z | MB a step |
| --- | --- |
| 32 x 16 x 96 or 78, in multiples of 16 | 2.81 |
| 32 x 16 x 87 | 2.72 |
| 32 x 32 x 48 or 30, in multiples of 16 | 2.55 |
| 32 x 32 x 44 | 2.57 |
| 32 x 64 x 22 | 2.56 |

We had guessed that multiples of 16 would suit the codec, and gave up 10% of balance for them. The codec
cuts any size evenly, so pieces are now even and as square as possible.

## Fast links

On `marmousi_closed`, uncapped or at 1,000 MB/s, raw took 4.4 to 5.1 ms in slabs and 6.3 to 7.2 in
pencils, and `auto` in pencils took 5.0 to 5.7. That missed the limit of 3% over raw. At 60 and 200 MB/s
neither layout won on all of three workloads; they were within 12%.

So `auto` times the links at the start, and takes raw's layout above 300 MB/s a rank. It then took 5.1 to
5.8 ms against raw's 5.3 to 6.8, on a busier host: 0.84, 0.96, 1.01 and 1.09 times raw in four pairs. The
timing errs towards "slow"; it did so for `rough` at 1,000 MB/s. The layout stays if the links change later.

## Many machines

The first model charged 512 bytes for a message. On 128 machines of 4 ranks with a small grid it gave
raw 128 slabs, and 498 ms a step where the link allowed 8: the machines passed only about 3,000 packets
a second. A larger constant would have pushed the benchmark's raw runs into pencils. So a message now
costs its bytes or 8 KB, whichever is more, and blocks that sbx joins count as one. The figure is a key
and not a measurement, since a layout that depends on timing would stop `always` from repeating its bits.

Taking the larger of the two suits raw, whose cores are idle. A compressed step has no such slack, so there a block costs the root
of the sum of their squares, plus 1 KB for the codec's work on any block. A plain sum was tried too, and moved the lab's
run to 64 slabs, at twice the codec's work. [scaling-bottlenecks.md](scaling-bottlenecks.md) has the timings.

## Overlap that did not pay

The work along y runs during the way out, and the work along z during the way back. Two further ideas
were built, and timed in turn with the plain order (median step in ms):

| Order | `marmousi_closed` | The same at 12 MB/s | `low_contrast` |
| --- | --- | --- | --- |
| Plain | 12.6 | 12.8 | 8.6 to 9.3 |
| x in two parts, so that one returns while the other goes out | 12.4 to 12.7 | 13.3 | 8.8 to 9.2 |
| In three or four parts | 13.1 | 13.8 | |
| y's return moved behind x's, with a seventh array | 11.1 against 11.4 | | 9.5 against 8.9 |

A profile of the plain order showed why: 52% of the time was in the library, mostly the codec, 10% in the
solver, and much of the rest in copies and the network stack. There was little idle time to fill, and
more parts mean smaller blocks and more bytes. The parts are in the commit "Try exchanging along x in
several parts". They may pay with a much faster codec.

Interleaving busy and quiet regions across machines was not tried. It would make the blocks thinner.

## Memory

A rank holds six arrays in either layout, since the y lines and the returning x derivative share one.
At 17 MB an array, an uncompressed run's peak was 6.2 arrays above an idle rank's, and 8.3 with
checkpoints. At the benchmark's sizes, fixed buffers are as large as the arrays: `low_contrast` took
17.5 MB a rank with checkpoints, where its arrays and piece are 8.2. The allowance counts both parts.

## The layout and the level together

At 200 MB/s, 0.2 took pencils, and paid about 5 ns a cell for their second transpose to save bytes that were worth 3. We first
priced both layouts in full (5c0fdee), which took slabs from about 100 MB/s up. Then lossy steps began to send edge modes within a
machine too, and the order changed. Packed steps at 200 MB/s, on eight ranks of a busy host, in ms:

| Grid | Before: slabs | Pencils | With edge modes within a machine: slabs | Pencils |
| --- | --- | --- | --- | --- |
| 128^3 on 4 machines | 11.4 (8.6 at 100 MB/s) | 8.6 (9.5) | 10.9, 8.3 | 6.1, 6.4 |
| 96 x 128 x 160 on 2 | | | 7.7 (transform), 11.5 | 5.5, 12.9 |

Only exact steps now pay for pencils, and a run stays exact if its checks would not pay. So the full model went again. `auto` takes the
codec's layout where packing is expected to save more than that second transpose costs, which is below about 350 MB/s a rank,
once the doubt in the link's timing is taken off.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Boxes

Any boxes will do that hold each node once: slabs, pencils or bricks, even or not, and empty ones.
`sbx::decompose` chooses them by a model of the bytes and the messages.

| For | It gives |
| --- | --- |
| Exact transposes, or links over about 350 MB/s a rank | Slabs, or pencils where slabs would make tiny messages |
| Compressed transposes or FFTs | Pencils in straight rows and columns: a row for each machine while blocks stay thick, and else a squarer mesh. With one rank a machine, a cube gets a square mesh |
| Edge modes | A compact brick for each machine, cut into one for each of its ranks |

`shape` asks for slabs or pencils. `message_bytes` says what a message costs, in bytes of the link.
Edge modes need a rank count with factors that leave 12 planes a block; otherwise the boxes are
those for transposes.
