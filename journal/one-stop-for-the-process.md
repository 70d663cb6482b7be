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
