# Holding the mean with no sum over all ranks

## The problem

Noise must not reach a result's mean, since [nothing pulls a mean back](bugs/noise-moves-the-mean.md). The star summed each result over all ranks, and took the excess off.
So each rank waited, in every step, for the slowest anywhere. On 128 machines a prototype waited 118 ms of 415 for sums. A replay of those times put the gain at 1.1 to 1.2 times, at most.

## Options

| Option | Why it lost, or won |
| --- | --- |
| Correct two steps late | This was the plan, and it lost on paper. The pending corrections are state. A restart that drops them leaves a kick in the mean's velocity, which by our estimate drifts to half the tolerance in 50,000 steps on 40^3, and no check would see it. Settling them before each save would make a run's bits follow the clock |
| Send the plane `kz = 0` exactly | About 3% more bytes at a depth of 384, and 11% at 96, by a count. The cut's bias would stay in the mean |
| A sum along the row and one along the column | A rank can start those only once it has both hubs' answers. So it still waits for every rank, by two hops |
| Each piece keeps its own share of the mean | It needs the adjoint of every twist and corner, within the codec. It would also move a block after its bound was checked |
| **Fluxes between blocks** | No state, no further hop, and the hubs and the codec know nothing of it |

## The design

Summed over a block, a result is the symbol at 0 times the input's sum, plus what each other block adds to it, less what it adds to each other block.
A block works out what it adds from its own exact values, by the operator's taps, and sends that number. Both ends use the same rounded number, so the total is
right whatever the rounding, the cut or the noise. Each rank then sets its own block's sum. The numbers go by an exact plan, within the first message to each peer.

Only a row's and a column's blocks exchange fluxes. That is all of them for a sum over the axes, and for any symbol on slabs. A k-space symbol on pencils has fluxes
between all blocks, and keeps the sum. Its corners make each rank wait for all others anyway. So do whole blocks, `forward` and `backward`, which keep theirs too.
`forward` now starts its sum before its blocks, and no longer waits for it first.

## What it gains and costs

`Fft.WaitsForNoRankOutsideItsRowAndItsColumn` ends one rank's step before a rank across the mesh has begun it. With the relay, a rank also waits for its gateways.
On 8 machines of one busy host, the wait for sums went from a mean of 1.9 ms of a step of 68, in a window with a look, to a median of 0.01. **The gain on many machines was not measured.**
A step sends about 70 bytes more to each peer. [The long runs](each-block-once.md#long-runs) were made with it.

## The other collectives of a late step

We counted one rank's MPI collectives, by their callers, in `sbx-wave` runs of 700 and 1,100 steps. These are the 400 steps more, without the looks and the audit.

| Caller | Calls | Waited for |
| --- | --- | --- |
| The ledger's accounts | 38 | Two steps later |
| The agreement on saves | 35 | About 0.1 s later. That is only one step later, once steps take over 50 ms |
| The readings of the energy | 13 | Two steps later |
| The comparison of inputs after a body | 8 | **At the end of the same step.** `sbx-wave` has a body every 50th step |

`sbx-wave` also holds its own mean now and then, by a sum within the step. Since this count, the codec has added a sum of the field's loudness, which every 32nd step waits for.
[Most of these have since got more slack](no-step-waits-for-a-sum.md).
