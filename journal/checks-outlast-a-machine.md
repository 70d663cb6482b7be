# The first checks outlast a lost machine

Written by a model. The code is `passed_stages` and `certificates` in `src/verify`.

## The problem

In [the rehearsal](rehearsal.md) on 128 machines, one vanished before the first save. The checks had all passed, and all four certificates were written. The restart still took 88 s of the 154 s again.

| Repeated, by its progress lines | s | Why |
| --- | --- | --- |
| Steps 1 to 10: replay, weights, the lowest rung | 17 | They give the certificates' keys |
| To step 36: local rungs, the sources, the signature's bits | 18 | A certificate serves other shots, whose sources are new |
| To step 42: the marks of one array | 37 | The lost machine had four ranks' shares, and all count or none |
| The rest: the other array's marks, the local signature, the gauges | 16 | The same; and it had no certificate |

A loss within the ladder or the prices cost that whole check. On 1,000 machines the checks may take twice the time between two losses.

## The design

A stage is a call whose results are a few numbers, the same on all ranks. The first rank of every machine writes the list of results again after each. That needs no message and no sync, and any one machine is enough.
The stages are each upper rung, the local rungs, the replay of the source, the tests and the marks of the sources, the signature's bits, the local signature, each use's cost, the luck, the rise with the listener, the proof, round-off's rise and the reading.

The marks are too many for that: 1 GB on 2160^3 cells. Their certificate is now issued after each array, and each rank's share is copied half way round the job, since neighbours fail together.
One reduction finds who holds each share, so it serves on any seats.

**Nothing new is taken on trust.** The list serves only the same job, command, folder, turn and builds, as a checkpoint's findings do. Its key also has the boxes, the receivers' samples, and a real step's bits on a probe.
That step is the lowest rung, which a start needs anyway for its tiles. The stages after the ladder also depend on every step's amplitudes, and on the bits of a real step that fires all sources. That is the one call which a first start has gained.
The prices depend on their certificate's whole key. Other bits, as another kind of processor may give, cost all the checks. A ladder that fails discards the list, since a sick machine may be the cause.

## What it gains

These are counts. sbx-wave by FFTs had 108^3 cells, on four nodes of one host with four ranks each. Rank 0's node was killed three times, each when a stage had been written, and its store removed.

| Start | Calls of the step | It ended |
| --- | --- | --- |
| With no failure | 138 | |
| First | 9 | In the ladder |
| Second | 66 | In the prices' key |
| Third | 19 | In the prices |
| Fourth | 74, of which 13 were repeated | With traces 1.4e-5 from the unbroken run's |

A restart repeats one step at full price, where it repeated eight. The other twelve send next to nothing. By the first table that is about 25 s in place of 88, which is an estimate.
In `test_passed_stages.py` no start lasts for over two fifths of the checks, every rank moves at each, and the run ends.

## What is not split

The tests of the sources [were split later](checks-that-go-on.md), and now serve other boxes too.

| Part | Why |
| --- | --- |
| One array's six marking steps, 37 s on 128 machines | What lies between them is a norm for every node, up to two states. To keep that on two machines costs about a step each time, and memory that the lab's ranks lack |
| The 48 lossy steps that follow an error and listen, some 20 s | The same: it is a state |
| The sweep of a `step(n)` | It has [a log of its own](bugs/sweep-began-anew.md), in rank 0's folder |

A checkpoint at step 0 after each stage was the other design, and was not built. It would hold the marks three times, but each takes a commit over all machines, and a record that is half filled would need a new format.
