# Spares ran a run file that was edited for the next job

**How it showed.** Both machines were lost before the first save, each with its own `--out`. The spares ran 2,000 steps for the job's 3,000.

**Cause.** Every copy of the job's inputs was on the lost disks.

**Fix.** The archive has a copy too. It is read and written by a thread that the job waits for 2 s at most, since an archive may hang.

**With no archive and no shared `--out`,** or if the edit names another archive, no copy is left. But the launcher is: a restart needs a majority of the nodes, or the supervisor. So rank 0 leaves it a note, `COMMAND=DIGEST`, and a later start whose files have another digest is refused.
Nodes repeat their last eight notes in every heartbeat, and send a new one at once. A spare hears of a view only by that gossip, so it has the notes before it starts a rank. A supervisor hears a rank on another host by its standard error.

| Option | |
| --- | --- |
| Compare the file's time with the job's start | Clocks differ, and a spare's own copy may be older and another. Not built |
| Have each node read the files that the command names | It does not know the tables, or what a script will write. Not built |
| Send the whole copy to every member | The job would go on. But tables of many megabytes would share the heartbeats' links, on up to 1,000 machines, for a case that needs three mishaps at once. Not built |
| **A digest in the gossip** | 33 bytes. Chosen |

A node sees a note within a twentieth of `--timeout`. If all active machines are lost sooner than that after reading the files, it is as if they had not read them.

The same reading found that rank 0 wrote the shared copies from its machine's own, which a host with no launcher lacks. So under `sbx supervise` they were empty if rank 0 ran elsewhere.

**Tests.** `test_spares_with_disks_of_their_own_find_the_inputs_in_the_archive`, and `tests/launch/test_launch_notes.py`.

## A race, which the test showed once

A node read its ranks' notes only twice in a heartbeat, and the test killed it sooner. A node now reads them before each message that it sends, so no vote can outrun them. The test now kills the node in a second start, after such a vote.
A machine that is lost within a heartbeat of its first reading, with no message sent, still leaves no note.
