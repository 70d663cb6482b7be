# An archive counts only for what it holds

## The problem

A checkpoint of 750 GB takes an archive of 1 GB/s 750 s, and 1,000 machines lose one every 210 s. In 0.7 each start began a new copy, so none ever ended.
Yet any archive turned the anchor off, and the first checkpoint's third copy. A model tester scaled that down: 7 saves, none archived, and three lost machines took the run.

## The design

- A large job keeps its anchor unless the archive has a whole checkpoint under eight saves back. A failed copy puts the archive in doubt again.
- A start lists the archive, and goes on with the checkpoint that has the most pieces there. The machines keep that one until it is done. Other leftovers are deleted before a copy begins.
- Pieces of it that have lost a copy are written first. From the other end of that list, the machines copy them among themselves.
- A copy writes what is absent before it reads what is there. A resumed one reads nothing, and does not count for an exit code.
- The last reading of a run or a stop notes how far it has got, in `SET.reread`. The note holds until a start ends well.
- A restore keeps each piece that it reads from the archive.

## Options

| Problem | Option | Outcome |
| --- | --- | --- |
| Writers that share slow storage all finish together, so a failure leaves no piece | Resume only whole pieces, in waves of 256 | In the scaled case no piece ends: eight take 25 s, and a start lasts 10 to 15 s |
| | Resume a draft from an offset | Considered. Drafts would have to outlive the fence, and the scaled piece is a single segment |
| | Choose the width by the measured rate | Considered. One slow step would pass for a full archive, and hold the width down |
| | **Waves of 1, 2, 4... writers, in a resumed copy only** | Chosen. It needs no clock, and loses at most what the start has finished, and one piece |
| The half-archived checkpoint loses copies on the machines | Repair it before the first step | Considered. At full size that is about 60 s more of a spare's link in each restart |
| | **Race the archive against the repair** | Chosen. At 1 GB/s the archive takes a lost machine's 1.5 GB in seconds |
| Kept sets of a large job with an archive | Three copies while the archive is recent | Considered. They would need a fourth just when the anchor is due, and their quota is fixed on every rank |
| | **Always four** | Chosen |
| A restart must know how long a stop takes | A record in the archive | Considered. One long outage would make every later job stop at once |
| | **A note to the job's restarts, from a finished copy or from the pace of a wave** | Chosen. It ends with the job |

**What failed.** The first version resumed a copy to whichever archive the command named. A refused command so left files in a mistyped one. It now resumes only to the archive of the last start.

## Numbers

| Scaled case | 0.7 | Now |
| --- | --- | --- |
| Six losses, with a copy of 25 s | 0 of 7 saves archived, and the run lost | 2 of 17, and in another run 1 of 21. The run went on |
| Seven starts that each use the archive for half of a result's time | It stays at 51% | Whole, and written 1.01 times |
| The same for a restore on wiped machines | Read eight times, and no piece kept | Restored, and read 1.0 times |

## Costs

By arithmetic, for a large job with an archive:

- Kept arrays and frames have four copies, where they had three. So they send half as much again, and a spare gets a third more of them.
- While the archive lags, the anchor sends a quarter more than the saves alone. Each run's first checkpoint is an anchor.
- A store needs room for one more checkpoint while both the anchor and a copy are under way.

Any job on four machines or more with an archive sends its first checkpoint once more. A result gives that copy back once it is archived.
A resumed copy takes up to eight more waves, and a restore from the archive up to twelve.

## What is left

After a run has ended well, the test for the exit code reads the archive again with no note. If failures come faster than that, the job never gives 0.
