# A machine as one block: the interface

Nothing here is built. It fixes where the change will go, so that work on the step need not be undone.

## The problem

On 128 one-core machines, a step took 639 ms with four ranks a machine and 415 with one, in single runs of a prototype. Transport was 184 ms against 64.
Four ranks make blocks half as thick, so twice the edge modes, and four times the messages.

## The interface

The star sees only *seats*: the blocks of a `Mesh`, each with one rank that speaks for it. A machine's ranks become the *workers* of one seat.

| Part | Today | With workers |
| --- | --- | --- |
| `decompose` | A box for each rank | Each machine's block is cut along x among its ranks, so a client still gets one dense box |
| `Mesh` | The ranks' boxes | The union of a machine's boxes, where that is a block of a mesh. Otherwise a seat has one worker, as today |
| The arrays of `Star::apply` | The caller's | One MPI shared window. The star already takes plain pointers, and owns no field |
| The passes along z | All lines of the block | A worker's own lines, into every band. `fft::Home` already gives each band an offset and strides |
| `Owner` | Every band, in `Wiring::band_order` | The worker's share of the bands. Bands have no state in common, so that list is all that changes |
| `Hub` | The units that `Deal` gives the seat | Those of the worker's own bands, so a band's pieces go between workers of one number |
| `Deal::rank` | By seat | By seat and band. It is the one place where a piece gets its peer |
| The mean | The owner of the first band holds it | The worker that has that band |
| The post | A parcel for each next rank | The same. The relay joins the workers' letters for one machine |

So a use needs two barriers within the machine: after the pass along z, and before the pass back. Both must keep the post moving.
Exact steps keep the ranks' own boxes, so their bits, the checks and the checkpoints do not change. The codec's histories stay with each band's worker.

## The other option

One rank with threads needs no window, and the same division by lines and by bands serves it. But MPI is called only from the client's thread, which would carry all the
transport, and the client's own work would need threads too. Both should be timed before one is chosen.
