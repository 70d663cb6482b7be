# A team's own MPI_Abort gave 75 before the others had saved

Script: `own_abort_gives_75_before_other_team_saves`. Found by a model that tested 0.5 (leads).

**How it showed.** Under `mpirun`, the quick team's `MPI_Abort(75)` killed the other, whose archive was full. After the wipe that shot was lost.

**Cause.** The teams met only in `end_job` and `MPI_Finalize`.

**Fix.** `join_job` points the loaded objects' calls of `MPI_Abort` at a function of its own. With 75, after a stop with an archive, that acts as `end_job`. Any other abort goes straight on. If the others have not come within 60 s, it aborts with 70.

| Option | Why not |
| --- | --- |
| Meet before the stop's error is thrown | A program whose stopped team reports to a dispatcher would hang |
| Throw 70, and let the meeting make it 75 | Programs test the error's code |
| Define `MPI_Abort` in libsbx | It depends on the order of linking, and misses Python and Fortran |

None of those was built. A statically linked MPI, and a library that is loaded after `join_job`, are not reached.

**Test.** `test_a_programs_own_abort_waits_for_the_test` and `test_its_abort_still_ends_a_rank_that_waits_for_the_stopped`.

**Found by a model that tested the fix.** A team with no archive still aborted at once, since a slow team had not yet told of its own (`abort_of_a_team_with_no_archive_gives_75`). Every abort with 75 during a stop now waits, and the same test has that case.
A pointer to `MPI_Abort` that was copied before `join_job` is not diverted.

**One rank's abort.** The same model (review) let rank 0 alone abort, while the others waited in a barrier, and got 70 (`abort_by_rank_0_alone_fails_a_sound_stop`). The meeting needs every rank.
Now each team also tests its own machines as it stops, and tells all ranks how many have passed. Once all have, an abort waits only a second for the meeting. Tests: `test_one_ranks_abort_will_do_once_all_teams_have_passed` and `test_but_not_if_a_store_has_an_unarchived_run`.
The cost is that a stop with teams reads the archives twice, except under `sbx node`. The meeting's test stays, since an archive may be harmed while a slow team saves.

**A finished team that waits for a stopped one** has made no test, and under plain `mpirun` still holds the job until a further signal. Its ranks are inside MPI, where no thread of sbx may call it. To the stopped ranks it is as silent as a late team that has yet to archive its run, which they must wait for.

**Under MPICH 4.0.2** the diversion passes the same tests, from C++. Nothing plainer was found than the three options above.
