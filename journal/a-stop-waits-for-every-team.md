# A stop waits for every team, and 75 needs every store tested

**The problem.** A team is a part of the job's ranks with runs of its own. 0.4 guessed how long the other teams need to stop, and whether they matter. Two scripts lost data by that.

| Script | In 0.4 | Now |
| --- | --- | --- |
| `slow_run_cut_short_under_mpirun`: one team's step takes 63 s more | The first team ended the job after 60 s, and the other had no checkpoint | 75, and both have saved |
| `stop_leaves_slow_team_under_mpirun`: a team opens its unarchived run 8 s late | 75 before that, which lets the disks be wiped | 75 once that run is archived |
| `stop_forgets_other_threads_archive`: two shots in turn, each on a new thread | 75, since the list of archives that are behind was a thread's | 70. The list is the process's |

The first two ran with `join_job` added, since they have an `after_step`. `test_launch_teams.py` has both causes without that line too.

## The wait

| Guess of 0.4 | In its place |
| --- | --- |
| A stopped rank gave the others 60 s | It waits until a wall-time limit, or a further signal after it has said that it waits |
| A rank between two runs outlived a signal by 120 s, and before its first run not at all | From `join_job` or its first team's run on, it outlives the first signal |
| sbx's launchers gave a run a third of the stall timeout | The whole timeout, as at any other time |
| A supervisor gave runs on other hosts one stall timeout | A run's first rank says on standard error when it opens and closes, and the supervisor waits for it |

A stop that has failed also waits, where 0.4 aborted at once. The exception is a job with neither `join_job` nor an archive, whose launcher could then return another team's 75.

## The test of the stores

| Option | Why not, or why |
| --- | --- |
| Every stop of a team with an archive gives 70 | It loses nothing, but such a survey could never be requeued. It is what a program without `join_job` gets |
| The stopped run looks at the other runs, as one on all ranks does | It reaches only its own machines, and fails a stop that a slower team on them would have mended |
| The supervisor reads the stores | It sees one host |
| **Each machine reads its own store once no run is open** | `sbx node` does so in a second phase of its stop. Elsewhere the ranks meet on `join_job`'s communicator |

The meeting is the delete callback of an attribute on `MPI_COMM_SELF`, which `MPI_Finalize` calls first. So ranks that never stopped, or never had a run, come to it with no further line.
Collectives and `MPI_Abort` work there in the three libraries that were tried: see the end.
A failed test aborts from inside the callback, since the program would go on to return 75.

A stopped rank still shows 75 on its page, since the launchers take that to mean that it has saved. A flag beside it says that the test is owed, and a supervisor turns a 75 with that flag into 70.

`find_unarchived` takes each roster that names an archive, and looks there for a manifest that is as far as the store's. It also needs the names of that manifest's pieces, since
[an archive that had lost one](bugs/old_roster_fails_a_stop.md) once passed. It does not read the pieces, nor look for the parts of series.

A team with no archive skips the test: its 75 cannot mean that the disks may go.
A team that ends the job for a second pass also gives 75, so with an archive it waits and tests too.

## What failed

**A node's first team killed the others under Open MPI 5.** The node kept the other ranks alive after an `MPI_Abort`, but the aborting process exited.
Open MPI 5.0.5 then ends each rank that had a socket to it, with "Socket closed". 4.1 does not, and `join_job` makes such sockets. The shepherd now leaves that abort unanswered, so the rank stays until the job ends.

**MPICH's `mpirun` returned 0 for a stopped job.** The first version left by `_exit`, as 0.4 did. A test of the further signal then got 0, and a program without sbx showed why.
These are the codes of MPICH 4.0.2's `mpirun` in four runs each, after it had passed SIGUSR1 on:

| The ranks end by | Codes |
| --- | --- |
| `MPI_Finalize`, and 75 | 0, 0, 75, 75 |
| `_exit(70)` | 70, 0, 70, 0 |
| `MPI_Abort(70)` from a second thread, while the first is in `MPI_Finalize` | 5, 0, 5, 5 |
| `MPI_Abort(70)` | 70, 70, 70, 70 |

So with MPICH the meeting ends by an abort, and with any MPI the meeting's own thread aborts when the wait is over. Without `join_job` there is no moment at which all have stopped and MPI still works. Such a job needs `sbx supervise`, which takes the ranks' own codes.
One more way was tried for 0.6, in that program: each rank left a child that held its output open for 0.4 s, so that the launcher would reap it first. Of 30 stops, 8 gave 0 without that and 1 with it. A child that also waits for the rank's death [lost none](bugs/mpich-drops-a-stops-code.md), and was built.

## Costs

- Under plain `mpirun`, a job hangs if a team waits for a stopped one in a call of its own. 0.4 ended that after 60 s. With an archive, such a job gives 70 under `sbx supervise` too.
- Under sbx's launchers, coupled teams take 60 s to stop where they took 20.
- A run that was given up with its archive behind fails every stop of a team with an archive on that machine, until it is archived or removed. The message names it.
- The nodes' protocol is now 8.

**Not covered.** Idle members do not test their stores. A program that calls `MPI_Abort` itself under plain `mpirun` skips the meeting.

## A launcher that starts nothing

`sbx supervise` believed a 0 from a launcher that had started no rank (`supervise_passes_empty_launch`). It now needs a sign.
The first `Run` would be too late for that, since a finished survey may skip every shot. So libsbx gives it as it is loaded, and the Python package as it is imported.

## Where it was run

`test_launch_teams.py` passes with Open MPI 4.1, with MPICH 4.0.2, and with Open MPI 5.0.5, whose library was loaded by the program built for 4.1. It was not run under Slurm.

## Runs on several threads

Two shots ran on two threads, each on all ranks. The quicker one's stop ended the job with 75, and after the wipe the slower one began from step 0. Such runs are no teams, so nothing waited.

| Where to wait | Outcome |
| --- | --- |
| In `end_job` | Not built. A rank with no second thread would abort at once, and a program that joins its threads could return the first one's 75 and hide the other's 70 |
| **In the stop, after the run's own archive and before its verdict** | Chosen. That call is collective, so all ranks learn of a thread that only some have, and it serves every language |

The wait has a limit, unlike that for teams. A thread that holds an open run and waits for a worker can never stop, and 0.4 ended such a job at once. Past the limit the code is 70 if the late run has an archive.
A finished run does not wait. It leaves the stop to the run that is under way, since a thread that reads frames ahead is one that others wait for.

## Passing a stop on

A team that got no signal stepped on, and the stopped ones waited for it. The first rank of a run that agrees to stop now sends an empty message to every rank of `join_job`'s communicator, and a run looks for one whenever it looks for a signal.
A reduction would need the ranks that are outside any run. The tag counts the stops that the process has gone on from, so late word of an old one stops nothing. A team that has finished, and waits in the program's own MPI call, still does not hear it.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### How teams stop

Each run saves and stops when one of its ranks gets the signal. `mpirun` passes SIGUSR1 to all ranks, and sbx's launchers pass a stop to every run.
With `join_job`, a team that stops, for a signal or for its wall-time limit, stops the others too.

Under `mpirun` and `srun`, one rank's `MPI_Abort` or death ends all. So after a stop, end the program by `sbx::end_job`, `sbx_check`, `sbx.exit_on_error` or `MPI_Finalize`, which wait for the other ranks.
From `join_job` on, a signal does not end a rank that is outside a run. It stops that rank's next run, and a rank that opens none goes on to its end. Under `sbx node` such a rank ends after 5 s, which harms no other.

| Launcher | The stopped ranks wait until the others have stopped or ended, or until |
| --- | --- |
| Plain `mpirun` or `srun` | Just before the wall-time limit, if the run has one. After 60 s they say that they still wait, and a further SIGTERM or SIGUSR1 then ends the job |
| `sbx supervise` | The same, with the further signal sent to the supervisor. It also ends the job if a run on its host makes no progress for `--stall-timeout` and ten of its steps, or if no run is open anywhere. With an archive, ranks outside a run get `--stall-timeout`, and longer while they work |
| `sbx node` | A run makes no progress for `--stall-timeout` and ten of its steps |

`SBX_STOP_PATIENCE_S` changes the 60 s. A run that is cut short loses its steps since its last save.

Once MPICH's `mpirun` has passed a signal on, it may return 0 whatever the ranks exit with, unless they abort. So with MPICH and `join_job`, a stop ends inside `MPI_Finalize`, by an abort.
Teams that don't call `join_job` need `sbx supervise` there.

A team that has finished may be waiting for a stopped one, say in an `MPI_Reduce` of the images. Under plain `mpirun` the job then hangs, with its stopped runs saved, until the limit or a further signal.
With an archive it gives 70, also under `sbx supervise`. To avoid both, use `sbx node`, or combine the results in a later job.

### Teams with an archive

75 tells a batch script that the machines' disks may be wiped, but one team knows nothing of another's archive. So when a team's run with an archive stops, the job gives 75 only after all runs have closed,
and each machine with ranks has found every checkpoint in its `SBX_STORE` archived. So does a team that ends the job for a second pass, if the program has called `join_job` or runs under `sbx node`. Give all teams an archive, or none.

| The job | Exit code |
| --- | --- |
| Runs under `sbx node`, or has called `join_job`, and all is archived | 75 |
| Has a run in a store that is not archived, also one that it never opened | 70. The message names the machine and the run's folder. Give the command again with that run, which archives it |
| Has not called `join_job`, under another launcher | 70, and the message names that call. The runs have saved |
| Ends before all its ranks have stopped | 70 |

`sbx node` makes this test by itself, and gives a team `--stall-timeout` to open a run that is not archived. Under other launchers the ranks make it together, at the start of `MPI_Finalize`.
If it fails, `MPI_Finalize` does not return. Teams with no body need only `join_job(MPI_COMM_WORLD)` for this, without the word.
