# Starts with absent members

Among 1,000 machines one is nearly always down. That held up two kinds of start.

## A first start

It waited the whole `--wait`, 239 s at 1,000 members, since [an absent one may hold a run](bugs/first-start-forgets-late-holder.md) from another list.

| Option | Verdict |
| --- | --- |
| Wait less for all | That was the bug: empty disks cannot tell a new run from a new list |
| Wait less for spares only | The dead machine is seldom a spare, and an old one may be listed last |
| **`--new-run`, the user's word** | Chosen. The wait is four timeouts |

The word shortens only that wait. It counts for nothing once any present disk has a vote or a piece, so it can stay in a command that is given again.
It is false only under a new list whose old members are all absent. The output folder's mark and the archive then still apply.

## A start on partly wiped disks

After a stop with 75, wiped members could not vote while one member was absent, unless all were wiped. [A first fix](bugs/absent-spare-blocks-new-machines.md) trusted any ending, and lost saved steps.

A first start's rule now also holds if all of these do:

- The last job that any present member knows of ended with 75.
- One of them saw that ending under this very command, and has pieces of a run with an archive.
- None has a run without an archive, or a later proposal.
- The absent are under half of a majority, and under half of the machines that run ranks.

So the ranks find a save, in that store or the archive, and do not begin at step 0. A later job cannot be running: its majority would include two of those present.

A later job may have been killed, and every present disk that knew it wiped or put back. Without the last condition, the simulation started past such a job where 0.6's rule refuses. With it, the absent are too few to hold a whole save of that job in two copies.
They still can if the run was a team's, had more copies, or had shrunk round sick machines. The archive now [refuses such a start](forgotten-starts.md).
