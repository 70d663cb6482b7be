# The leads on the launcher, and what became of each

Models read these in the code of 0.3 and 0.4. "Read" means that a model checked today's code, and ran nothing for it.

| Lead | Outcome |
| --- | --- |
| The PMIx port admits another local user | It did. A client of another user was refused, but was let in once a user namespace made it claim the job's user id. The name that it needs was a digest of the members and the round. It is now made from the secret, and a client with a wrong name was refused without harm to the job. `test_the_name_that_admits_a_rank_is_not_the_same_in_two_jobs` |
| With ranks on under half of the members, those that are cut off run beside new ones | [Mended](bugs/minority_runs_beside_new_ranks.md) |
| A second SIGUSR1 makes `job.sbatch` exit with 138 | It did, with a stand-in for `sbx`. Mended: three signals now give 75 |
| A killed job's best step hides the next shot's progress | Read: a new job keeps `best`, but has a fresh allowance, and a shot with another name is further once either is over. Open for a shot that fails five times before the killed one's step |
| A hung disk under `sbx supervise` | [Mended on one host](bugs/hang_with_logging_helper.md) |
| A stop was not heard after the steps slowed | [Mended](bugs/stop_kills_scripts.md) |
| `stop_during_relaunch` fails under load | A launcher that leaves its ranks unreaped during a stop is now killed, whatever their codes. The failure was not seen again, before or after that |
| `membership_schedules 12848 1` | [Its cause is mended](bugs/three_sick_in_turn.md) for three machines |
| `broken_spare_at_a_later_start` has no test | It has: `Seats.ASickSpareIsNotProvenByBeingInAJobsFirstStart` takes the script's steps |
| A node takes a wrapper's 0 | [Mended earlier](bugs/supervise_takes_zero.md) |
| The supervisor kills an inherited `tee`, or hangs with SIGCHLD ignored | [Mended earlier](bugs/node_kills_its_log.md) |
| `~Node` joins a vote on a hung disk; a read-only disk gives 64 | Mended earlier: `test_launch_host.py` |
| `sbx run` waits for a node whose disk has hung in the kernel | [Mended](bugs/run_waits_for_hung_node.md) |
| A resume with fewer ranks than holders (`fewer_ranks_than_machines`) | Open, and no fix was tried: only machines with ranks serve pieces. The tester's three ranks of six now pass, so the script has two |
| A node that is restarted from another current folder does not rejoin | Deliberate, since relative paths would differ. The manual now says so |
| A restarted leader resets the count of failures | Read: members that lived through the failure lead first, and keep their count |
| Slow DNS blocks reconnections | Read: a name is resolved once, off the node's thread |
| `pulse::migrating` is never cleared | Read: it is set only just before the ranks' 75. A program that catches that and goes on would have its next stop taken for a migration, and be restarted once |
| Open MPI 5's `MPI_ERR_PROC_FAILED` is 75 | It happened with its fault tolerance on. [Mended](bugs/mpi_error_taken_for_stop.md) |
| At 32,768 members two views may not fit the vote file | They did not. [Mended](bugs/two_views_fit_no_vote_file.md) |
| Two tries of 0.2 overwrite `node.votes` | Not tried. It is 0.2's code that writes |

`membership_schedules` already had one rank a machine, several holders, a reordered list, and every ending tied to its job. It now also
draws a hang inside a `Run`, a firewall, a spare that exits with 64, a stop among failures, and a bare majority that must go on from that stop's save.

## The last leads

| Lead | Outcome |
| --- | --- |
| Under plain `mpirun`, a run that needs over 60 s more to stop is cut short | It is: `slow_run_cut_short_under_mpirun`. No fix was tried. The rank that waits in `MPI_Finalize` has no channel on which to hear that another gets on |
| A stop gives 75 before a slow team has opened its unarchived run | It did. [Mended under `sbx node`](bugs/stop_leaves_slow_team.md) |
| The roster drops the archive's path before a later `keep` | It did. [Mended](bugs/late_keep_is_not_archived.md) |
| A reader picks one of two bare archives | It did. [Mended](bugs/reader-picks-one-of-two-archives.md) |
| A note that an archive is behind outlives its mending; `sbx supervise` reads with no limit | [The limit is mended](bugs/old_roster_fails_a_stop.md), and a fix for rosters was undone. A node's own note, which lasts for one job, was only read |
| An old `archive_failed` fails `sbx verify` | It did. [Mended](bugs/old_archive_failure_fails_verify.md) |
| A damaged roster on an idle machine is never mended | True: `damaged_roster_on_idle_machine`. No fix was tried, since only ranks write a store |
