# Pacing

## The problem

Raw must run within 15% of a capped link's limit, or the headline is measured against a straw man. A
prototype that posted all sends at once ran 2.2 times slower than the limit.

All figures are from 16 ranks in 8 namespaces at 25 MB/s a rank, with Open MPI over TCP, one run each.
A *deep* queue at the switch holds 64 MB, and a *shallow* one 300 kB.

## First try: a window of acknowledged bytes

One message for each chunk, sent synchronously, with a limit on the bytes in flight (commit 29882ac).
On 256 x 128 x 174, whose limit is 99.8 ms a step, it took 124 ms with a deep queue and 294 with a
shallow one. `MPI_Alltoallv` took 152 and 335.

There were two separate causes, and the first guess, that the window was the wrong size, fixed neither.

1. A message over 64 KiB makes Open MPI wait for a handshake, which queues behind the data. With blocks
   of half the size, `MPI_Alltoallv` ran at 1.03 times the limit on the deep queue.
2. A shallow queue drops packets, and a dropped last packet costs TCP 200 ms. The same `MPI_Alltoallv`
   took 10 times the limit there.

No window suited both queues. Milliseconds a step on those smaller blocks, against a limit of 50:

| Window | 32 KiB | 64 | 128 | 256 | 512 | None |
| --- | --- | --- | --- | --- | --- | --- |
| Deep | 59 | 60 | 54 | 57 | 55 | 52 |
| Shallow | 70 | 76 | 92 | 299 | 482 | 553 |

A small window loses because acknowledgements also queue behind the data.

## Chosen: pace by what arrives

In an all-to-all, a rank receives as much as it sends, so arrivals can be its clock. A throwaway
program compared the two clocks, on blocks of 89 kB cut into fragments. Time over the limit:

| Fragment, window | Acknowledged: deep | shallow | By arrivals: deep | shallow |
| --- | --- | --- | --- | --- |
| 16, 48 kB | 1.50 | 1.65 | 1.02 | 1.02 |
| 32, 64 kB | 1.14 | 1.28 | 1.02 | 1.02 |
| 48, 96 kB | 1.09 | 1.08 | **1.01** | **1.01** |
| 48, 192 kB | 1.02 | 3.15 | 1.01 | 3.28 |

Arrivals also keep the machines in step around the ring, and need no extra messages. In the library
this gave 101.5 ms on the deep queue and 104.9 on the shallow one (commit b7d139e).

A lopsided layout could deadlock such a clock. So each sender tells its peers their turns when the plan
is made, and a rank waits only for chunks that are due no later than its own. `pacer.hpp` has the proof,
and a test tries 5,000 random layouts.

## The window

- At 200 MB/s a window of 96 kB took 1.25 times the limit and one of 192 kB 1.01. So the window is 2 ms
  of the last exchange's speed.
- The rig has almost no latency, and hid a fault. On virtual machines 3 ms apart, raw took 159 ms a
  step. The window now adds three times the measured latency. The rig cannot add latency, so that was
  not timed here.
- Among many machines that latency must be one message's, and not an empty exchange's. See
  [scaling-bottlenecks.md](scaling-bottlenecks.md#5-the-window-grew-with-the-peers).

## What is left

With the shallow queue, a step still loses a packet now and then. sbx-wave, raw, had a median of 102 ms
but a mean of 117 over 30 steps. Uneven blocks (251 x 127 x 100) took 95 ms where about 58 was possible,
and `MPI_Alltoallv` 662. Compressed steps were the same on both queues.
