# A machine as one block

## The problem

On 128 one-core machines, a step took 639 ms with four ranks a machine and 415 with one, in single runs of a prototype. Transport was 184 ms against 64.
Four ranks make blocks half as thick, so twice the edge modes, and four times the messages. And three of them poll while the fourth works.
The floor is the step with one rank on each machine.

## The design

| Part | Choice | Why, and what else we weighed |
| --- | --- | --- |
| Blocks | Each cut of the ranks' mesh that parts no two machines is taken out | One rule serves a client's own boxes and unequal machines. It may find nothing to join |
| `decompose` | A machine gets the box that one rank would, cut as suits exact steps | On 16 machines of four ranks the model has 0.17 bytes a cell for 4 x 4 blocks, and 0.26 for a row on each. Exact steps there now cross the network twice, with 1.6 times the bytes |
| Workers | One rank for each core has whole bands, as their owner and as their hub | Bands share no state. Every rank takes its own lines along z, since only it has the client's arrays |
| Large machines | Smaller blocks, if a worker would have under 2 bands, or under 8 of over 256 x 256 | With one block, a flat grid would use a few of 128 cores. One rank's work rose from 2.6 ns a cell on blocks of 96 to 3.4 on 256 and 5.9 on 512 |
| Waiting | A futex in shared memory. A sleeper wakes after 2 ms, and then at most every 20 | It must still move MPI's collectives and its own saves |
| Memory | A rank's array for exact steps is its part of the window | A window of its own would add a field. A change between the two uses costs a barrier |
| Windows | [System V segments](windows-with-no-file.md). If any machine has none to give, all ranks stay apart | Freeing one of MPI's is collective, and an operator may be dropped on one rank alone |
| Histories | A machine's ranks have one allowance | The worker holds the histories of all |
| The link | A worker has its sleepers' share in the pacer, and nothing is relayed | A gateway must not sleep |
| Exact steps | Unchanged | Their bits, the checks and the stores depend on the ranks' own boxes. The link bounds them, and the relay already joins their small frames |

A job on one machine keeps its ranks apart, so that `compress = always` still compresses there.

After a loss with no spare, a few machines have one rank more, and their number may be a prime. No cut can then be taken out. If the client lets its boxes grow, and there are 16 machines or more,
those ranks and a few machines get no box: 991 machines make 33 x 30 blocks. 72 ranks on 17 machines ran that way. Its gain is from the model, and was not timed.

## Rounds

The old deal gave each band to another hub, so a step had four messages for each band. Now a round's bands are laid end to end, and cut into one run for each hub, as long as its block is thick.
An owner goes through them in that order. So all that it has for one hub is made at one go, along both axes, and leaves as one parcel.
A round has `2 (rows + columns - 2)` parcels, which is 122 on 32 x 31. There are as many rounds as keep the mean parcel near 24 kB, and at most two on that mesh.

## Measured

`sbx-wave` ran `bench.scaling box 3 3 3 --shots signed` on the rig under `compress = always`, with each machine pinned to cores of its own. Figures are from the last 100 of 400 steps.
**Each row is one run, and the host was busy,** at a load of 40 to 115 on its other cores. Like runs differed by 15%. Every answer was checked, and was within 0.15 of its limit.

Eight one-core machines at 25 MB/s, by `"transposes"`. The columns after the first are for a machine in a step.

| | Median step, ms | kB | Writes | Switches | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Before, four ranks | 102 | 1,058 | 108 | 2,435 | 86 |
| Before, one rank | 65 | 761 | 36 | 181 | 43 |
| Blocks | 58; under `auto`, 75 | 754 | 36 | 1,201; 657 | 40; 49 |
| And no yield in sbx's own polls | 69 | 766 | 29 | 110 | 52 |
| That, with up to 16 units open at a hub in place of 2 | 62 | 814 | 29 | 80 | 51 |
| That, with five rounds and 2 units | 64 | 761 | 50 | 102 | 48 |
| A round's units open, and rounds by the parcels' size | 66 | 773 | 39 | 80 | 54 |
| The same by `"fft"`, with huge pages: four ranks | 67 | 736 | 42 | 63 | 58 |
| One rank, just after it | 62 | 736 | 36 | 65 | 51 |

So four ranks took 1.56 times as long as one, and now take 1.08. The p99 step is still 1.35 times the median.

On 128 separate one-core machines with `box 8 8 8`, the median late step took 147 ms, and 670 with 0.4, in one run each. That includes [fitted boxes](seats-by-speed.md) and all other changes.
A machine's transport took 10 ms. Early steps there took over 480 ms, and lost packets.

| By itself | Gain | Cost |
| --- | --- | --- |
| Open MPI does not yield in sbx's polls | A sixth of the switches. The step's gain is within the noise | It calls a function of Open MPI's own, if that is there |
| Open units | Waits fell from 18 ms to 11. On four two-core machines, with a longer backlog too, the step fell from 79 to 63 | Memory that histories lose: 6% more bytes for 16 units, 1% for a round's |
| More rounds among few machines | 79 to 64 there | 44 writes for 37 |
| Huge pages for the window, by `MADV_COLLAPSE` on a second, aligned mapping | The transforms fell from 2.47 to 2.13 times the codec's time, in two profiles taken at once | |
| Loud and quiet bands in turn | The busiest hub is within 6% of the mean, where we reckon 14% before. Not timed | |
| A sleeper trims its heap after test steps | 278 MB a machine to 240, on four machines with `box 2 2 4` | |

That machine had 286 MB during the checks, and a raw run that saved had 247 at most. These are samples of the proportional set size. So memory did not fall by itself: before the trim it had risen.

`bench/kspace` on 128^3 and four one-core machines took 26 ms with four ranks each, against 76 before, and sent 178 kB against 578. That is one pair on shared cores, at 0.6 of the limit.
With one rank each, three pairs took 30, 23 and 26 ms against 21, 21 and 32, which shows neither as quicker. The first sent 202 kB against 168. It had one round, and so all its units open.
With at most half of them open, the others sent 195. The rest is the codec's new cap on a block's bound, without which it was 167.

50,000 steps in float32, on 64 x 32 x 64 in a medium within 0.5%, with two ranks on each of two machines and two ranks killed, ended at 0.84 of the state's limit and 0.11 of the traces'.
Two runs under different loads gave the same bits. With 48 MB of `/dev/shm`, which is too little, a run was right.

## Mistakes

- **The first version hung** (a3072bcc). A parcel left with its last piece, and that piece could belong to a plan that was relayed while the others were not. A parcel is now ended by a call of its own.
- We took the number of rounds from a balance of messages against an idle link. Among few machines that gave too few, since parcels are cut at 48 kB anyway.
- We blamed 25 MB a rank on advice for huge pages that outlived its arrays in the heap. Mending that saved about 4. The rest was free heap.
- We suspected the hubs' loudness for the slow early steps. The loudest band has only 1.3 times the bytes of the quietest then, and twice as many later.

## Left

- The link idles during the passes along z, which are a fifth of the step on the rig.
- A block's cosines take 0.3 to 0.5 ns a cell along each axis if its thickness has no prime factor over 13, but 0.9 at 67 and 1.9 at 163. Even cuts ignore that.
- Cores are counted by affinity. A quota of the control group is not seen.
