# With no SBX_STORE, a stop missed a run that was killed and then skipped

It had no script. A model found it by reading the code.

**How it showed.** A later shot's stop gave 75, with the earlier one's last save in no archive.

**Cause.** A run left its link beside its folder only as it finished unarchived.

**Fix.** It leaves one as it opens. Only its own machine follows that, since another could not tell a killed run from a neighbour's running job.

**Test.** `test_and_one_that_was_cut_short_there`.

**Found by a model that tested the fix (archives).** In `killed_trial_fails_a_neighbours_stop`, a killed trial's archive is unmounted, and another job's stop beside it gives 70.
Now the trial does not count if its log shows that its newest checkpoint was archived, and that archive is gone and cannot be made again (`test_a_killed_neighbours_whole_archive_may_be_taken_away`).

With that, the script passed in one of four runs. In the other three the trial had saved again before the kill: it held steps 1000, 1600 and 2400, and had archived 500, 1500 and 100. A wipe would lose those saves, and nothing tells that trial from a shot of the stopped survey. So 70 is right there, and no safe fix can make the script always pass.
`test_and_one_that_was_cut_short_there` has the same files, and demands 70. 0.5 gave 75 to both, and so lost the shot.
