# Mending behind the steps

## The problem

A start gave every piece that had ever been stored all its copies back, and only then took a step. At the lab's size a spare is owed 50 s of its link for each snapshot, and a machine is lost every 210 s.
In scaled cases, 0 of 6 restarts ended their restore with 16 snapshots, and 0 of 5 took a step after 12 shots. A start also read every copy of every kept array.

## The rule

| Who | Waits for |
| --- | --- |
| A start | The state's copies, and the second copy of any other piece. With racks, that one must lie in another rack. It makes the other copies too if they are no more than a save gives one machine, or 1 MB |
| A save | The same |
| A stop | Its own run's copies and their reading, unless the archive has the checkpoint. Other runs get the time of a save, or 2 s |
| A run's end | Its own copies, and the other runs'. A stop ends that wait, with 75. A run that took no step gives them 2 s, and leaves the rest to a later run or to `MPI_Finalize` |

The rest goes in waves (`Waves`), from the end of the first step. The pieces with the fewest copies come first, within a run and between runs. Progress is the files themselves, so it outlasts any restart.
A wave takes no lock on the run's sets: if a save has repaired or dropped a set meanwhile, the wave's result is not counted. Other runs share one `Place::other`, so a save that must shed their copies waits for one wave.
The test of the finished runs' archives has moved behind the steps too.

## What it costs

**A lost machine now counts until its copies have been made again,** where it counted until the restart. For a small run that is still the restart. With 400 s of snapshots, two more losses among the right machines within that time take a kept array, or three in a large job.
A machine can hold half as much again of a set as is its part. A checkpoint that is saved meanwhile lists fewer holders, so `Quotas` goes by a kept set's fullest piece.

## Why it detects no less

- A start still reads the state, the records, all that was kept since the parent, 4 MB a rank of the smallest arrays, each piece with one copy, and whatever the nodes have just rescued. Only for those could a fall back by one checkpoint help.
- The waves read every copy of the other arrays, once in each start, and a stop or an end waits for that.
- If a piece then has no good copy, the roster says so (format 7), and the next start reads everything and falls back to the anchor or the archive. That costs one more restart.

## What was tried

All on `snapshots_hold_up_every_restart`: 8 machines, one lost every 13 s, each owed 26 s of a link that the steps already fill. With one snapshot, a restart took 9.5 to 12 s to its first save. Each row is one or two runs, on a busy host, and adds to the rows above.

| Change | Restarts of 6 that saved | What it showed |
| --- | --- | --- |
| Waves, to the spare only | 0, 2 | From the third loss on, many pieces have one copy, and both the nodes and the ranks copy them |
| Other machines take what the spare has no time for. A start takes in the nodes' copies | 3 | A step waits for the busiest link, so it costs no more to use all |
| Waves of 1 MB, not 256 kB | 1 | No more was copied. The spare held each wave up, with one round trip for each small file, and within the allowance of a save |
| Small pieces go side by side, and outside that allowance | 1 | Twice as much was copied, and the first save came too late |
| Extra copies wait for a first save that is due within 10 s. A spare fetches its own piece once | 3 | The third saved with under a second to spare |

The last row repeated in two more runs. After 12 shots, 2 or 3 of 5 starts took a step.
**Both cases are past what their links can carry,** and the later restarts fail while the nodes alone keep two copies. Steps, a save and one machine's copies need about 15 s of each 13. The lab's job has the same loss rate on 120 times the links.

A later run, on three cores of a host with a load of 70 to 100, counted the snapshots' 256 pieces just after each loss. Only two restarts saved, in both of two such runs, so the script failed.

| After loss | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| With three copies | 160 | 92 | 53 | 18 | 0 | 0 |
| With one | 0 | 0 | 12 | 66 | 112 | 156 |

So next to no third copy is ever made: those wait for a first save, which comes just before the next loss. From the fourth loss on, a start must wait for 66 second copies or more. Those are 35 s of one link, and a start does not spread them over idle machines as a wave does. No piece was lost.

| Not built | Why not |
| --- | --- |
| Waves in the saves' own queue | It needs no merging, but a save would wait for a piece of 435 MB |
| Spreading a large job's copies too | Its groups are what makes 20 losses of 1,000 harmless |
| The nodes make third copies during the launch | Their copying of single pieces already delayed a launch from 1.4 to 4 or 6 s, by the queue that it keeps on a link |
| Pausing the steps while the mending is behind | It would keep more copies in such a case, and take no steps |

## One loss

The same two cases, as network namespaces on one busy host, in turns. Nothing was timed on separate machines.

| Seconds, in three runs each | Nothing stored | 8 or 9 snapshots, or 12 shots |
| --- | --- | --- |
| From the vote to the end of the restore | 2.4, 3.1, 2.7 | 2.5, 2.9, 2.7 |
| From the vote to the first save, three steps on | 8.9, 9.9, 9.3 | 7.7, 8.9, 8.9 |
| From the loss to a step of the last shot | 6.8, 7.6, 6.6 | 7.2, 5.3, 6.4 |

## What is left

- A finished shot that the program opens again is loaded, read and mended in full before the program goes on. A program that then ends without `MPI_Finalize` may leave other runs' copies to the next job, with 75.
- A start still fetches each part's list, and every file's name, to rank 0.
- On disks with room for under six states, a later job takes a set that was saved while it lacked copies for one that has shed them, and leaves it with two.
