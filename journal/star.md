# The star

> This work was [taken out](speed-work-taken-out.md) for 0.4, and has come back. Since then [each block crosses once](each-block-once.md).

## The problem

A lossy step of 0.3 took a field through four exchanges in turn, with whole transforms in the rows and the columns. At the lab's
shape its transforms and copies took 11.1 ns a cell, 6.5 times the floor of 1.7. Each leg had to end before the next could, so on
separate machines each step waited four times for whichever machine was slow just then.

The prototypes had shown three things. Rows and columns need no FFT in a lossy step, since small matrices on edge modes do the same.
For a sum over the axes, both can work side by side on one coded band: 73 and 53 ms on `lab_pencils` at 25 and 100 MB/s, where 0.3
took 138 and 94. And a smooth symbol separates into a few terms. That the star extends to every smooth symbol was a guess.

## The algebra

Write a symbol as `sum(W[r][s](kz) f[r](kx) g[s](ky))`. Along one axis a profile's convolution is `B + E`: the block between
mirrors, which is diagonal in its cosines, and what the rest of the line adds, which has low rank. So each product is

    (B + E, B + E) = (B, B) + (E, B) + (B, E) + (E, E).

The owner takes the first from values that no codec has touched. A hub in the column takes the second, and a hub in the row the
third. The fourth, the corner, has modes along both axes, so it is tiny. It needs both couplings, and so goes from the owner to a row's
hub, on to a column's hub, and home. Its three hops run beside the two of the lines.

| Choice | Options | Why |
| --- | --- | --- |
| The separation | One for each `kz`, as in the prototype; **one Tucker form for all** | The couplings are then the same in all lanes of a strip, so a matrix entry is one broadcast. Only `W` differs by lane, and Nyquist's plane packs into the spare lane for nothing |
| The first profile | The strongest singular vector; **a constant**, with all others 0 at `k = 0` | A constant has no `E`. So the Laplacian has no corner with no special case, and one coupling an axis |
| The modes | A basis for each profile; **one for each axis** | A block is projected once, and the codec has one list of harms. It costs a few more modes |
| Their scale | Orthonormal; **times their strengths** on the way out | Equal noise then does equal harm, so one lattice serves |
| The couplings | Dense between all blocks; **modes for neighbours, and a few moments beyond** | 64 blocks a line would cost 64 products a mode. Both matrices are staircases, whose zeros are skipped |
| Odd slopes | In the hubs; **at home**, in the last transform | They turn cosines into sines. At home that is one more transform, and the hubs stay real |
| The corner's way | Four hops, through the lines' hubs and back; riding on the lines' returns; **three hops of its own** | The first two put the row and the column in turn again. Both were rejected on paper |
| Pieces within a machine, a rank's own, and `edges` | Whole; **projected by the sender** | They meet no codec, so a whole block would only be a copy. `Method::edges` is then one line: all ranks are of one group |
| The mean | A correction one step late; **a sum within the use** | A late correction is state that no checkpoint holds. Band 0 goes first, so the sum ends long before the last band |

Entries under a twentieth of the cut are dropped. What they leave out is about 1e-10 of a term's gain, and is charged to the ledger as
a bias. Every table is rounded anew in each step, so that the rounding of constants adds up like noise and not like a bias.

A hub's work on a value grows as the blocks of a line over their thickness. Once the square of the blocks is over 32 times the
line's length, the star is not used, and whole blocks go both ways.

## What went wrong on the way

The tests compare the star with the exact transforms over seeded symbols, meshes and sizes. They found the first three, and the fault campaign the last.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A first derivative was 7% wrong | We took the modes from the couplings between different blocks. A block's own `E`, from round the ring, has another row space for an odd slope | The basis spans both |
| Garbage on a grid of 5 x 2 x 1 | A gain that was empty on some ranks only, so ranks disagreed about what came back | What comes back depends on the symbol alone |
| 3.4e-9 in `double`, with no noise asked for | The corner's two halves were divided by a weight, which can be tiny, between the hops | They are scaled by the harm that noise does in them (9541e6b) |
| Three scenarios with a second pass went exact after a restart, as "too smooth" | The cut's cap was the FFT's 1e-7, where the derivatives had had 1e-8, and dropped entries were charged on top. Short runs paid up to three times 0.3's bias | A cap of 1e-8, and entries down to a twentieth of the cut in place of a tenth. That costs 3% more products; a fortieth would cost 8% |

## What each step gained

The host's load was 30 to 100 on 32 hyperthreads, so the times are upper bounds. `bench-bin/one_rank` at the lab's shape, in ns a cell, beside 0.3's from
an earlier day:

| | z | Cosines | Project | Couple | Corners | Own share | z back | Update | All | 0.3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Laplacian, at 810e5e6 | 0.59 | 0.40 | 0.54 | 0.93 | | 1.20 | 0.66 | 0.48 | 4.96 | 11.1 |
| k-space | | | | 2.05 | 0.50 | | | | 8.48 | 11.5 |

The couplings then took 23.6 products a cell for the Laplacian, and 43.1 for the k-space symbol. [Round 4's figures](round-4-figures.md) has
the last measurements.

On 16 separate machines, in single runs, a late step of the large box went from 310 ms to 257, and `box 4 4 4` from 72 to 52.5. That is
far less than the work's gain. The stage clock showed why: of the 257 ms, 102 were waits and 37 transport, and the slowest machine worked
for 200 where the quickest took 87. [Dealing by speed](dealing-by-speed.md) and [the post](post.md) follow from that.

We had guessed that two legs in place of four would remove most of the waits. They remove the waits that come from the order of the legs.
Those that come from unequal machines stay, and were the larger part.

## Not built

- **Coupling by faces.** The `E` of a smooth profile acts on a block through a few values at each face. Coupling those, and not the modes, would
  take an estimated 0.25 ns a cell for the Laplacian and 0.9 for k-space at the lab's shape. It is the next design for that stage.
- **The next forward z in the update's pass.** The design has three passes over memory at the owner, and this has four. The fourth can only go if
  the library may assume that nothing changes the field between two steps, and sources and restarts do.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### What crosses the network

Operators with smooth symbols gain the most.

| Case | Out | Back |
| --- | --- | --- |
| An exact step, or a link too fast to compress for | Whole blocks | Whole blocks |
| `forward`, `backward`, or a symbol that is not smooth | Whole blocks, with noise | Whole blocks, with noise |
| Smooth symbols | Whole blocks with noise along one axis of the mesh, and edge modes along the other | About 20 [edge modes](../docs/derivatives.md#methods) for each line of a block |
| The same, by `sbx::Fft<float>(run, domain, sbx::Method::edges)` | Edge modes | Edge modes |

The last two cases take the *star*. A rank sends each part of its block to one rank of its row and one of its column. They work out
what the other blocks add to it, and return that as edge modes. The rank adds its own share from its exact values, so
noise on the way out does little harm, and the checks allow more of it.

**Each block crosses once.** It goes whole, as in an all-to-all, along the axis that takes more of it to other machines.
The second axis carries only edge modes.

The result therefore depends almost only on each block's edge modes. The rest of the block crosses to keep the promise that
every block arrives within its declared bound. That bounds the block's rms error, and is at most 2e-4 of the field's rms in a box full of
waves at default settings. `edges` leaves the rest out. It is no transpose, but it is the quickest, so choose it if you can.

- Under `auto`, ranks of one machine always exchange only edge modes.
- An input is not sent along an axis if none of its terms varies along it.
- The weakest modes and couplings are left out, which is charged to the budget.
- Noise never reaches a result's mean. For a sum over the axes, and on slabs, that needs no sum over the ranks, so a rank waits only for its row and its column.
  Other symbols, `forward` and `backward` take one such sum in each use.
- A line of over 32 times as many blocks as each has planes goes in whole blocks both ways.

Exact results have the same bits on any number of ranks, with boxes from `decompose`. Round-off does not build up as a bias:
after 50,000 steps in a medium that varies by 0.5%, an exact run in `float` was 5e-5 from the one in `double`.

### The star

| Part | Its job |
| --- | --- |
| `Separation`, `Symbols` | Write each symbol as a few products of a profile along x and one along y |
| `Line` | The edge modes of a line's blocks, and the small matrices that couple them |
| `Owner` | A rank's work on its own block: cosines out, and its own share plus the modes that return |
| `Hub` | Its work for others: projects the blocks of some lines, couples them, and sends modes back |
| `Routing`, `Deal` | Along which axis a block goes whole, and which rank is the hub of which lines |
| `Wiring`, `Star` | The pieces of each leg, and the one loop that runs whatever is ready |
