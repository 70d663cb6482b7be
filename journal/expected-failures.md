# Expected failures that can fail

Any nonzero exit used to count as a known bug's failure, and CI did not run the scripts. `bounded_term_in_some_steps` so hid a wrong answer behind another error.

Each script now has the start of its last line in `tests/known/expected.toml`, with its figures left open and its exit codes fixed. CI fails if it ends otherwise, or passes.

| Option | Outcome |
| --- | --- |
| Compare only the exit code | Rejected. A Python error also gives 1 |
| Hold every script to its line | Rejected. Many kill or pause a process by the clock. `work_on_another_host` failed in two runs, and passed in a third |
| Hold the steady ones to it, and list the others as skipped if they differ | Chosen |

A script counts as a race if it sleeps, kills or waits, or if its runs disagreed. That is over half of them, and errs on the safe side.
Those that need an older release, MPICH or Slurm are skipped unless that is given.
