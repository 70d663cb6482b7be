# One post for all frames

> This work was [taken out](speed-work-taken-out.md) for 0.4, and has come back. Since then [each block crosses once](each-block-once.md).

**The problem.** The star makes and uses one band at a time, in whatever order suits the rank. The two old carriers could not do that.
`Wire` told a chunk by its place in the sender's order, and decoded it into the client's array as it came. `Relay` was a second scheduler with no pacing.
Each plan probed for its own messages in every poll, and each had its own pacer. [pacing.md](pacing.md) and
[messages-between-machines.md](messages-between-machines.md) describe them.

## The design

A run has one `Post`. Every frame is cut into letters that carry their own address, and letters for the same next rank share a parcel.
Eight receives stay posted, for any source and one tag. So a poll tests those and the sends in flight, however many peers and plans there are.
A `Mailbag` is an exchange's flat table of frames, which stay coded until someone asks. Plain plans, `Stream`, `Channel` and the preload's swaps differ only in who asks.

| Considered, and not built | Why not |
| --- | --- |
| A posted receive for each piece | 3,000 of them at the lab's size, each with room for a raw band of 600 kB |
| A tag for each plan and parity, as before | Frames of two plans could not share a message, and each open plan would poll |
| Telling receivers at planning which blocks share a coding | It opens a connection to every peer, which the relay exists to avoid. The letter says it instead |
| A "last letter" flag for gateways | Posted receives can end out of order. Letters carry a worth that adds up to a known total |

A synchronous send used to keep a rank that only sends from running ahead. With receives always posted it would end at once, so the receiver sends a greeting.

## Pacing

The old pacer could not deadlock because both ends knew a timetable. A channel has none. So a rank may now be a window ahead of either of two clocks:
what arrives, or time at some share of the link's measured speed.

The first share was 0.85 for everything, which was wrong twice. The measurement is rough: on a link of 25 MB/s it gave 28 to 32 on the rig, and 15 to 17 on separate machines.
All figures are ms a step. The rig's host was busy, and the separate machines are 16 virtual ones with four cores at 800 Mbit/s, whose speeds vary by the minute.

| Share | 0.05 | 0.3 | 0.5 or 0.6 | 0.85 | 1.2 | No pacing |
| --- | --- | --- | --- | --- | --- | --- |
| Raw transposes, rig, 4 x 2 ranks; the link needs 85.5. Three runs | 87, 88, 87 | | **88, 87, 87** | 112, 87, 107 | | |
| `channel_bench`, rig, 8 x 2 ranks; 105 | | 146 | 139 | 144 | **119** | 128 |
| The same, 4 x 1 ranks; 126 | | 151 | 148 | 142 | **142** | 146 |
| The same, separate machines, 3 MB a rank; 119. Mean and p99 | | | 157, 171 | | **158, 169** | 215, 401 |

An all-to-all that outruns the link loses its step, and two machines then send to one, so plans between arrays get 0.6. In a star a rank receives a whole line's bands at once and then
nothing, so arrivals are no clock, and channels get 1.2. Pacing by acknowledgements lost before, and was not tried again. Ranks pace themselves; no budget is shared within a machine.

Raw transposes on the rig, in three pairs of runs, at a load of 40 to 50 on 32 cores. They were taken before the slow copy below was found.

| Machines, ranks, MB/s | Grid | 0.3 | The post |
| --- | --- | --- | --- |
| 4, 8, 25 | 256 x 128 x 87 | 87.1, 87.3, 87.0 | 89.0, 87.5, 88.8 |
| 8, 16, 25 | 256 x 128 x 174 | 103.1, 102.8, 103.4 | 104.7, 102.0, 106.7 |
| 4, 8, 25 | 251 x 127 x 100 | 99.3, 97.8, 98.7 | 103.6, 99.6, 116.4 |
| 4, 8, 200 | 256 x 128 x 174 | 24.9, 22.5, 22.4 | 23.3, 22.8, 23.0 |
| 4, 8, no cap | 256 x 128 x 174 | 5.7, 5.5, 5.7 | 5.8, 6.1, 6.5 |
| 1, 8 | 256 x 128 x 174 | 2.9, 2.5, 2.1 | 2.5, 2.0, 4.3 |

After that fix the uneven grid took 97.9, 97.3 and 97.4, against 97.2, 97.5 and 98.3. With no cap the post was still slower: 12.3, 6.8 and 11.3 against 11.2, 6.3 and 6.5,
probably for its extra copy. On one machine, where the same code carries the data, it took 1.5, 2.3 and 1.8 against 1.4, 1.3 and 2.4.

## Messages on separate machines

`channel_bench` plays the star's traffic with a fixed loop for work. These are single runs on 64 ranks, with about 35 ms of work on a mean rank.

| Mesh, bands, bytes of a band | Direct | Relayed, held 2 ms | Held 5 to 10 ms | Held 30 ms |
| --- | --- | --- | --- | --- |
| 8 x 8, 48, 100 | 78, 83 | | 55 | |
| 8 x 8, 8, 100 | 54 | | | |
| 8 x 8, 48, 18,000 | 97 | 101 | 95 | |
| 16 x 4, 48, 18,000 | 96 | | 87 | 85 |
| 16 x 4, 48, 60,000 | 157 | | | 158 |
| 8 x 8, 27, 6,000, with 10 ms of work | 38 | 36 | | 37 |

Even an empty message costs about 120 microseconds of cores there, by the machines' system time. So the relay now takes the star's bands up to 768 kB raw, and has no limit on a lossy
exchange's total, which had kept the large box and the lab's job out of it. A gateway holds a channel's letter for as long as a message takes, which was 8 to 10 ms there and under 1 on the rig.
It cannot hold it until all are there, as it does between arrays, since a rank may wait for one piece before it sends the next.

What made no difference to the step, beyond the noise of about 5%: sending each band of a machine's ranks to the same machine; polling six times less often; naps of 200 microseconds
after 20; and turning MPI's own yield off.

The real star, with `sbx-wave` on a mesh of 16 x 4, gave these late steps. Every run of 432^3 sent 1.32 bits a value, and those whose errors were read passed.

| | Mean | p99 over the median | Over the slowest machine's work |
| --- | --- | --- | --- |
| 432^3, relayed; two runs | 53.4, 54.1 | 1.31, 1.44 | 1.30 in the second |
| With MPI's yield off | 55.3 | 1.29 | |
| Direct | 70.0 | 1.98 | 1.53 |
| 216^3, relayed | 28.9; median 23.9 | 4.9 | 2.6 |
| Direct | 25.6; median 24.1 | 1.85 | 2.5 |

**The aims of 1.15 and 1.3 are missed.** The small box waits 16 ms of its 24, which fits four hops in a row: out, back, and two for the sum. The cause of its relayed run's slow steps
was not found. Raw transposes of 512 x 512 x 128 took 175.0 ms there, and 174.9 with 0.3; the link needs 157, and `MPI_Alltoallv` took 600.

## Mistakes

- `Exchanger::finish` cancelled the posted receives, and dropped one that a quicker rank's next exchange had already filled. `sbx-acoustic` then hung at its end. Such a parcel is now filed.
  Taking the fix out hangs both that program's test and `exchange_channel_test`.
- `std::ranges::copy` from const bytes is a loop over bytes in GCC 12. It was the largest item of ours in a profile of raw transposes.
- `finish` at first waited until the whole post was empty, and so for other plans' parcels. Each plan now counts its own.
- Arrivals were scaled by the last exchange's bytes out over its bytes in. After a sparse step that ratio means nothing, so the checks' first exact steps took 1.28 s on
  separate machines where the next took 0.36, and 0.67 against 0.31 on the rig. A floor of 1 on the ratio mended one of three. With no scale at all they took 0.32, 0.31 and 0.91.
  The last exchange now counts only until this one has proved twice as large.
- One low timing of the link [could set the step](dealing-by-speed.md#a-low-timing-of-the-link).

## What is left

A step is about the passes along z, during which the link has nothing to carry, plus 1.2 times the link's time, plus two hops of 3 to 8 ms. The transport cannot shorten the first or the last.
A raw frame is copied once more than in 0.3, into its parcel. Nothing was run at 4,096 ranks.
`transport/` is 135 lines shorter, but `src/exchange` and `src/comm` are 290 longer with the channel, where 700 fewer were hoped for.
