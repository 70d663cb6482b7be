# A later stage kept a dropped shot, or started a sum of windows over

**Dropped shot.** A start could leave out an earlier run, since surveys skip their finished shots. A shot that the user has dropped from a stack looks the same, and a stage that had read the stack kept its old image.
Such a stage is now refused unless it is independent. It does not start over, since a survey that skips shots would then do so at every start.

**Unfinished windows.** Each start added a window, and took a long sum further with it. sbx started the sum over for the added run, and the program then summed the last window in all steps.
A finished sum was refused in that case already. Now any run with steps left is, if earlier runs have only been added or extended.

`tests/run/test_later_stages.py` has both.

## On a worker thread

Runs on other threads were spared, unless the later run was on the main thread: a pool may end its shots in any order. So a stage in a pool printed its old image with exit code 0, both when a shot was dropped (1,100 for 100) and when one was added (100 for 1,100).

Let P solve shot A on one worker, wait for it, and give the sum to run B on another. Let Q give both to a pool, where A happens to end first. In the next start P has dropped A, and in Q the pool is late with it.
Up to the moment when B returns its stored result, both make the same calls on the same threads. So no test can refuse P in time and spare Q.

| Option | Why it lost |
| --- | --- |
| Judge at the process's end, when it is known whether A came | The stale image is written by then. A shot that was moved behind the stage passes too |
| Spare a run that overlapped with others | Two stages side by side overlap too. And a pool's finished shots reopen so quickly that they seldom overlap, so Q would be refused anyway |
| Spare a run whose thread is still alive | A pool's threads outlive their shots |
| Start B over | Right for both, but a survey that skips finished shots would get zeros, and a pool might repeat shots at every start |

So threads get no exception now, and the special case is deleted. Q says `independent()`, as it must on one thread if it deals its shots in another order. `tests/run/test_runs_on_threads.py` has P and Q.

### In the launcher's own restart

A model that tested this found that an unchanged pool was refused, or repeated a finished shot, after a kill under `sbx run`. Such a restart vouches for the earlier runs, but not those of a run that had finished with no other begun after it: a loop that skips finished work may give its folder to the next. A pool's last shots are all like that.
That loop shows as one run missing and another in its place. So on a worker thread, the launcher's restart now spares runs that are only missing or only added, and still refuses both together. A pool of three or more threads can do both by chance, and then needs `independent()`.
