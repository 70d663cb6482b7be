# A stop gave 75 before the job had named its new archive

It had no script. A model found it by reading the code, and the test below reproduces it.

**How it showed.** A run was saved with no archive, and the next job gave it one. That job was stopped before its first run. The launcher gave 75, and the archive was empty.

**Cause.** The launcher's test went by the stored rosters, and only the program knows of the new archive.

**Fix.** If a launcher's store has a run with no archive, that run is at stake until a run of this job has begun. The stop waits for that, and ranks that the signal has killed are started again. That is the mechanism for a checkpoint that is not archived yet.
To give 70 at once was not built: it would end the chain of every job that has no archive at all.

A model that tested this (outages) found two faults. With no limit, a job with no archive that only stacked its results could not be stopped (`stop_unheard_without_any_archive`), so the wait now ends after `SBX_STOP_PATIENCE_S`. And a supervisor on a new host saw no such run (`early_stop_75_misses_other_hosts_run`), so it now also waits if it has ranks on other hosts.

**What is left.** Until the program has spoken, a job with a new archive is the same as one with none. So 75 still comes from a node that is stopped before any ranks have run, from a job that opens no run within 60 s of the stop, from a supervisor that knows of no such run and of no other host, and from a run that opens before the one that gets the archive. `assign_archives` mends the last.

**Test.** `test_an_early_stop_waits_to_hear_of_a_new_archive`, under both launchers, and `test_a_job_that_opens_no_run_still_stops`.

**Cost.** A resumed job with no archive that is stopped while it reads its model takes up to 60 s longer to stop. So does any on several hosts under `sbx supervise`. A node reads its store's rosters as it starts.

## Silence gave 75

Take two programs that call nothing of sbx until the patience has run out, of which one then names an archive. Up to that time the launcher sees the same of both, so it must do the same.

| It could | For the job with no archive |
| --- | --- |
| Wait on | It cannot be stopped. That was built first, and failed `stop_unheard_without_any_archive` |
| Give 70 | A sound stop fails, against the promise that SIGTERM gives 75 (`test_a_job_that_opens_no_run_still_stops`) |

So the program must speak first, by `assign_archives`, or the patience must cover its reading. `sbx-wave` does speak first for a survey, but not for a single run.

## Mended in 0.7

Silence now gives 70. A job speaks by opening a run or by `assign_archives`, which with two empty paths says only that there is none. Ranks on other hosts tell a supervisor of both facts: that their store has such a run, and that the job has spoken.

A longer wait was no fix, since a batch system ends it. The cost is a needless 70 for a program with no archive that resumes, works for over a minute before its first run, and is stopped just then.

## A run that opens before the one that gets the archive

Shots 1 and 2 were saved with no archive. The next job gave archives, and was stopped in shot 1. It gave 75, and shot 2 was only on the machines.

| Which stored runs with no archive fail the test | Outcome |
| --- | --- |
| All, or all beside the job's folder | Not built. A trial in `out-test` would fail every stop of the real run in `out` |
| Those of the same command | Not built. It is a changed command that brings the archive |
| **Those beside a run that has just got its first archive** | Chosen. The store notes them, so the next job knows too. Their next start or `assign_archives` ends that |

The first version failed exit code 0 too, and with it a sound job that gave one of two shots an archive. A job that has finished has opened all that it meant to, so only a stop counts the notes.

**The limit.** Take a store with a run B that has no archive, and a job that is stopped in a run A which is new, or has no archive either. One program would go on to open B with an archive. Another never opens B, which was a trial. Up to the stop both make the same calls on the same files, so they get the same code, and the second is promised 75. Only the program can tell them apart, by `assign_archives`. The manual says so.

**Test.** `test_a_stop_minds_the_runs_beside_one_that_gets_its_archive_late`.
