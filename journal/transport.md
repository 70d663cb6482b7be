# How blocks travel over MPI

## The problem

MPI is the only transport, from the client's thread alone. A compressed block's size is not known to
its receiver, several plans and a background save may be in flight at once, and ranks may outnumber
cores.

## Point to point, with probes

| Option | Why not |
| --- | --- |
| `MPI_Ialltoallv` | Needs the sizes first, and all encoding before any sending. As a raw transport on a capped link, `MPI_Alltoallv` also took 1.5 times the link's limit ([pacing.md](pacing.md)). |
| A receive posted for each chunk | Needs raw-sized buffers for payloads that are 10 to 30 times smaller. |
| A probe for each peer | Each probe polls the network, so a pass costs as many system calls as there are peers. |
| **One probe for any source** | Chosen. It costs a copy out of MPI's own buffer. |

MPI keeps one sender's messages in order, so the nth message is the nth chunk. The header therefore
need not say which chunk it carries. The full identity goes into the checksum's seed, which keeps the
header at 24 bytes and still makes a frame valid in one place only.

A probe for any source would also find a fast peer's *next* exchange. A rank that hears from a peer
cannot be more than one exchange ahead of it, so the tag carries the sequence number's parity. Where
blocks go one way only, the first is sent synchronously, which restores that bound.

## One wait loop

With separate waits, a rank in a reduction would not forward the checkpoint piece that its peer is
waiting for. So every wait runs every registered hook. MPI's blocking calls are not used at all.

That exposed a trap. Open MPI's `MPI_Iallgather` is linear, unlike the blocking one. At 512 ranks on
128 machines it opened 509 sockets a rank and took 4 s of each start. Gathering is now a bitwise-or
reduction, which is a tree.

## Small blocks: one message for each peer machine

The guess was that combining would matter little, since the lab's blocks hold a million values. But a
scaled-down field has tiny blocks, and on 128 one-core virtual machines a step took 226 ms where the
bytes needed 8. Each packet cost about 0.25 ms, whatever its size.

`combine_bench` tried the idea alone: 64 ranks in 16 namespaces, four to a core, 25 MB/s a rank, median
of 31 exchanges, one run.

| Block | A message for each pair of ranks | For each pair of machines |
| --- | --- | --- |
| 64 B | 8.2 ms | 1.8 ms |
| 256 B | 7.5 | 2.7 |
| 1,536 B | 13.5 | 6.8 |
| 4,096 B | 19.1 | 17.4 |

So it was built. On the same rig, sbx-wave on 128 x 128 x 96 in slabs (1,536 B blocks), median step of
the last 100 of 200, one run each on a busy host:

| | Direct | Combined |
| --- | --- | --- |
| `off` | 58.2 ms | 24.2 ms |
| `auto` | 48.1 ms (it mostly chose raw) | 16.8 ms (ratio 4.4) |

- The benchmark spreads the peer machines over a machine's ranks. The library uses one captain for up
  to 64 ranks instead, so that only captains hold sockets.
- Raw is combined by the same rule, or it would be a straw man.
- The limit of 16 KB a block was not tuned. It lies between this rig's break-even of about 4 KB and the
  25 KB that a packet was worth on the virtual machines. `SBX_COMBINE` overrides it.

## Within a machine

Chunks are packed, sealed, sent, checked and unpacked, where `MPI_Alltoallv` can copy straight from
the client's array. That is level with it while the field fits in the caches, and slower when it does
not, or when blocks are tiny; [docs/exchange.md](../docs/exchange.md) has the figures. Chunks of 8k to 512k values and
windows of 128 KiB to 4 MiB left it 1.13 to 1.8 times slower on a large field. Sending from the
client's array would close part of the gap. It is not built, because raw and compressed runs pay the
same, and it is under a tenth of a compressed step.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Speed

These are the ms for a raw slab transpose and its return on 16 ranks. `MPI_Alltoallv` includes a packing pass. The host
is a 32-core AMD EPYC with Open MPI 4.1.4, and the figures are medians of three runs.

```sh
scripts/build transpose_bench
scripts/rig --machines 8 --ranks 16 --rate 25 -- build/bin/transpose_bench 256 128 174 3
```

| Grid | Machines | MB/s a rank | The link's limit | sbx | `MPI_Alltoallv` |
| --- | --- | --- | --- | --- | --- |
| 256 x 128 x 174 | 8 | 25 | 99.8 | 101.1 | 152.0 |
| | 8 | 200 | 12.5 | 13.0 | 19.6 |
| | 8 | No cap | | 5.1 | 4.9 |
| | 1 | | | 2.06 | 2.15 |
| 512 x 512 x 384 | 1 | | | 51.5 | 51.1 |
