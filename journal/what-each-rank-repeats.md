# What each rank repeats in a start

## The problem

On 132 machines a warm restart took 5.4 s from `main` to its restore. Rank 0 worked for 0.42 s of that, and four ranks share a core, which on the slowest machine is half as quick. At 4,096 ranks, eight or nine share one.
No host here holds 4,096 ranks. So a scratch program made one rank's boxes, pencils, blocks, lines and wiring for that job, and `perf` watched 32 real ranks with the main job's 1.26 million cells each.

## The changes

| Change | Gain by itself | Why it detects no less |
| --- | --- | --- |
| Rank 0 makes the star's lines, and the nodes keep them | Each rank took 0.14 CPU seconds on the fitted boxes of 128 machines, 0.4 to 0.6 on 512, and 4.0 for the lab's grid on 1,024. Reading them takes 0.003, 0.003 and 0.009 | It is no check. They have the same bits, and their key covers the cuts, the profiles, the cut, the precision and the version |
| What the nodes keep goes only to ranks that lack it | Those lines have 1.4, 2.7 and 8.5 MB, which a broadcast would send twice from each machine | Each rank's copy must have the checksum of rank 0's |
| A mesh that leaves ranks idle is not weighed once a full one is known | 0.023 CPU seconds fell to 0.001 for each division of 4,096 ranks, and a start makes four | The same mesh wins |
| The census of an FFT's leg does not tile its chunks | About 0.03 CPU seconds a rank | With one group the count is the chunk's volume. An assertion held that through the FFT's tests |
| A rank evaluates only the part of a repeated model that its box meets, and copies whole lines | 0.037 CPU seconds fell to 0.021 on 32 ranks. At 4,096 a box meets a sixteenth of the period, which I did not time | The same bits. The digest still covers every node, and a file is still read whole |
| The root keeps the parsed run file | Parsing 16,384 sources held all ranks for 0.42 s | It is kept under the digest of the job's own copy of the text, which is found as before |
| A large job at full effort does not time its link in the first round | That stopped the steps for 0.6 and 1.1 s in two restarts on 132 machines | The link is timed a few rounds later, mostly behind the steps |

Fitted boxes make the lines dear: each thickness has modes of its own, and each pair of blocks its own coupling. Even boxes on 480 machines took 0.15 s.

Four machines of eight ranks lost one after a save, with the commit before this work and after it in turns. These include [the fewer collectives](deferred-checks.md), and other changes of that day. The host was busy, and had no network delay. The runs were ended after the restart, so their answers were not checked.

| From `main` to the restore | Before | After |
| --- | --- | --- |
| Rank 0, s | 2.39, 2.17, 2.44 | 1.64, 1.62, 1.51 |
| Another rank's CPU seconds | 0.249, 0.248, 0.279 | 0.172, 0.176, 0.174 |

A further job of 300 steps lost rank 0's machine, and so all that its root had kept. It finished with traces within 7.3e-6 of an exact run's.

On 132 separate machines the same stretch took 5.4 s before, and 4.5 and 3.3 s after. Those are single restarts on two sets of machines, of which the second was slower. The FFT and its operator fell from 1.8 s to 0.8 and 0.5.

## What lost

| Option | Why not |
| --- | --- |
| Each rank makes the lines, and the ranks compare a digest of their taps | I built this first, to save the broadcasts. It kept all of the work |
| Only a block's worker makes them | Its mates need the counts of modes and the workload, and a restart would still make them once a machine |
| Share the tails' sections among a machine's ranks | A profile showed 0.36 s a rank, but only since I had put 16,384 sources into a small grid. At full size a box meets about 700 of them |
| Load HDF5 and netCDF only for a model that needs them | `sbx-wave` loads 58 libraries, in 0.03 CPU seconds. It would take a plug-in, in every kind of package |

## From the loss to `main`

On 132 machines, 1.0 s passed from the end of the old ranks to the new ranks' `main`, after the silence of 5 s. `MPI_Init` then took 0.6 s. I read the launcher for waits that buy nothing, and changed none.

| Wait | What it buys |
| --- | --- |
| The silence | A shorter pause must not become a restart |
| A quarter of a second after the roll call is full | A machine that only its accuser cannot hear answers in that time, and keeps its seat and its pieces |
| Two syncs of the vote, and three waves of gossip | No round is won twice |
| The death of the old ranks | It already runs beside the first sync. A rank that is still in a write must not outlast the roll call |
| The shepherd and its PMIx server, 0.2 s | They could be started ahead, but the ranks' seats are not known before the vote |
| The second fence of `MPI_Init` | Open MPI can leave it out. A quick rank could then call one that has no addresses yet, so I did not try it |

## What stands in the way

The set-up does not overlap the restore. The ranks cannot ask for pieces before the program has declared its items, which comes last.

About 6.5 s of a restart pass before any of the program's own code, and 5 of them are the silence. Of a rank's 0.17 CPU seconds before the restore, 0.07 are its loading and `MPI_Init`. Only the model takes over 0.011 of the rest.
