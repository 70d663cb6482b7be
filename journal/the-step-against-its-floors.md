# The plain step against its floors

## The problem

0.6's plain lossy step took 20 ns a cell of work, and a prototype 15, against a floor of 6.8 that was counted from bytes and flops. The aim was 1.6 times the speed of an uncapped raw solver on `lab_pencils`, and 1.5 times 0.6's on `bench/kspace`.
This entry is about the transforms, the update and the waits. We expected passes over memory to be the bottleneck. **They were not: on this host the transforms are bound by arithmetic, and within about 1.4 times its floor.**

The host was a busy Zen 4, whose cores are hyperthreads and take one 512-bit FMA a cycle: 97 GFLOP/s as measured. The same stage took up to twice as long in one minute as in another.

## One rank, with no codec

`one_rank --side 384 --mesh 4 4`, in ns a cell, from each stage's quickest of 40 steps. The second column has a box of a quarter of the size, whose field fits the last cache. The floors are estimated from counts of instructions.

| Stage | 96 x 96 x 384 | 96 x 96 x 96 | Floor | What binds it |
| --- | --- | --- | --- | --- |
| Along z, forward | 0.63 | 0.67 | 0.45 | The passes take 0.39 within L1, and two transposes the rest |
| Cosines, with the squares | 0.65 | 0.71 | 0.4 | A cached band takes 0.56, and one from memory 0.64 |
| Project | 0.49 | 0.46 | 0.41 | 20 FMAs |
| Couple | 0.49 | One block | 0.32 | 16 FMAs |
| Own share | 1.36 | 1.49 | 1.0 | 20 FMAs and 2.2 transforms |
| Back along z | 0.69 | 0.68 | 0.45 | As forward |
| Update | 0.61 | 0.45 | 0.43 | Memory |

Only the update gains from the smaller box. So fusing passes or blocking for the cache can gain little here, and fewer bytes nothing.

## What each change gained by itself

| Change | Before | After |
| --- | --- | --- |
| [Tail forces that round to 0 are skipped](many-sources.md): the solver's step and its update, on 4 x 2 ranks | 19.8 ms, with the old read for the rms | 2.9 |
| [The sum travels during the step](the-sum-behind-the-step.md): all waits, in the same runs | 14.1 ms | 3.8 |
| The update's arrays are fetched during the pass back along z: both stages, in `one_rank` at the lab's shape, on and off in turns | 110 ms of 461 | 99 |
| The same on 2 x 2 ranks, in two turns | 5.02 and 4.95 ms of 35 | 4.46 and 4.48 |

The first was a fault of this release's own making, and was found only by profiling the benchmark itself. The last is 1.5 to 2.4% of a step, and does not show in the whole step's noise.
It takes a list from the client, as `apply`'s last argument. To guess the arrays from the protected state lost on paper: a solver of nine fields would fetch all nine for each operator.

## The whole step

Median plain steps at 25 MB/s, in turns with 0.6 on four cores. They include the cheaper sum of states and the codec's changes.

| 2 x 2 ranks | 0.6, ms | Now | Gain | Error over its limit, on both sides |
| --- | --- | --- | --- | --- |
| `lab_pencils` cut to 192 x 192 x 256 | 48.9, 48.5, 49.8 | 35.0, 35.5, 36.6, 34.7 | 1.38x; at worst 1.33x | 0.63 |
| `bench/kspace` at 128^3 | 65.4, 65.2 | 59.0, 58.5 | 1.11x | 0.47 |

**The target for k-space is missed.** At that size it sends 4.3 bits a value and waits 16 ms for the link, so less work gains little. At 192^3 it sent 1.47 bits with no cap, but 0.6's checks did not fit our timing slots.
Its largest stage is the own share, since odd slopes need 13 transforms back for 8 forward. The raw peer and 0.5 were not timed here.

The 35 ms are 14.8 ns a cell: 20 ms of transforms and update, 6.6 of codec, 3 of transport and 4 between steps.

## The waits

At 12.5 MB/s the link binds the step on 4 x 2 ranks. It needed 37.4 ms, and the stages that cannot overlap it 23.0: the passes along z, the update and the time between steps. The step took 64.6.
So the order of messages and the hubs' path leave 4 ms, which include the packets' headers. We did not change that order.

## What lost, or was not built

| Idea | Why |
| --- | --- |
| Modes first, with the block trailing behind the update | A prototype went from 58 ms to 47 at 12.5 MB/s, and gained nothing at 25. But nothing reads such a block, so it is `edges` with ballast |
| Weak modes by lottery | Cutting 20 modes to 14 gained a prototype 5% at most. Only the last two pairs are under the step's noise, which is about 2.5% by count. Their noise would need a price |
| No copies of a rank's own pieces | They are 3.3% of the samples on 2 x 2, less on larger meshes, and nothing at the lab. A hub's modes and an owner's scratch are both reused, so half of the copies would stay |
| Skipping modes that arrive as 0 | Under 1.5% by count: a rank's own pieces have none, and the transform along y mixes those of x |
| The next pass along z within the update | About 4%, estimated. The client would have to promise that nothing changes the field between two steps |
| Projecting along y while a batch is in L1 | The projection is already within 20% of its FMAs |

## What is left

- Where the link binds, it idles during both passes along z. For a sum over the axes, the second axis's modes could leave slab by slab during the first pass, and be added during the last. They would lose the cosines across them, and so cost bits.
- An operator with three inputs could send the first while the others go along z.
- Each ns of the rest needs fewer flops, as by [coupling the faces](star.md#not-built).
