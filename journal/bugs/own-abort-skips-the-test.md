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
A pointer to `MPI_Abort` that was copied before `join_job` is not diverted. `abort_by_rank_0_alone_fails_a_sound_stop` is open: the wait needs every rank.
