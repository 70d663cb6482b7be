# One stop request for the process

In 0.3 each `Run` cleared the request, installed the handlers, gave them back, and started its own clock. Surveys showed four faults.

| Program | 0.3 | Now |
| --- | --- | --- |
| `run = sbx.Run(...)` in a loop | The old run gave the default handlers back under the new one, so SIGUSR1 killed the ranks | 75, with 112 steps saved |
| A signal while a finished shot writes its results | The next run cleared it | 75 as the next run begins |
| Six shots of 2 s, each with a limit of 6 s | All six ran | 75 after 6 s |
| A signal in checks that `auto` had put off | Not heard until they ended | 75 within the checks |

## Between two runs

| Option | Why not, or why |
| --- | --- |
| Give the handlers back when no run lives | A signal between two shots kills the job. Nothing is lost, but under plain `mpirun` the code is not 75 |
| Keep them for good | An hour of work after the last run could not be stopped, nor could a forked worker |
| **Keep them, and send the signal again after 5 s unless a run has come** | A survey stops in good order, and any other program ends as it would have |

A program that had a handler of its own gets it back, as before. A run also asks at `restore`, since a short or finished shot
ends before its first round of agreement does.

## When the request ends

A request that never ends would make a program spin if it catches `run_again` and resumes in the same process. One that ends
when it is thrown would let a survey that catches it for each shot go on to the next. So it stands, and the clock runs, until a run
is made with the folder that stopped. That is the same command given again.

## Late checks

A stop in test steps needs every real step in a save. Dropping the checks and stopping in a real step was rejected: the findings
are half written by then, and would be saved. So late checks wait one step for a save.

The first version stopped 17 steps after the signal. A round of agreement was sized by the last round's pace, up to 32 steps,
and tests mix quick steps with slow ones. Rounds of test steps now have at most 4.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Runs on several threads

Use each run from one thread. Runs that follow each other may be on different threads, as with a pool of workers: the first one counts as earlier once it has finished, and may hand a stack on.

Runs may also be under way on several threads at once, with `MPI_THREAD_MULTIPLE` and a communicator for each thread. Neither then counts as earlier, so neither may depend on the other.
The later one is refused if they have the same folder, or if their protected arrays overlap. sbx cannot see whether they share the memory behind `Bytes`, or an array that [moves](../docs/library.md).

On a stop, each run saves and archives, and then waits for the other threads' runs to do so. So whichever thread ends the job, 75 holds for all, and if one of them fails, all give 70.
The wait lasts at most 60 s (`SBX_STOP_PATIENCE_S`), or until the wall-time limit. A run that has not stopped by then loses its steps since its last save, and makes the code 70 if it has an archive.
That is what happens to a run whose thread is waiting for a worker's run. Finish it first, or solve the inner run on the same thread.

### Stopping

On SIGTERM, SIGUSR1 or the wall-time limit, a run saves, archives and exits with 75. It takes at most 17 more steps first, and about two if they are slow. The request holds for all later runs of the
program, unless it opens the stopped run again. A signal that finds no run waits 5 s for one, and then has its usual effect.
In a job with [teams](../docs/cluster.md#teams) it waits for the rank's next run, however long that takes.
Runs on [other threads](../docs/bytes.md#runs-on-several-threads) stop together.
While a finished run is open, the signal waits for its next `recall`, read of a frame or `heed_stop`. A stop also ends a wait for absent machines, with 70 if the run has an archive.

For a stop inside a run that another one solves in its loop, see a run inside another.
