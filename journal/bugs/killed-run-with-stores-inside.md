# With no SBX_STORE, a stop missed a run that was killed and then skipped

It had no script. A model found it by reading the code.

**How it showed.** A later shot's stop gave 75, with the earlier one's last save in no archive.

**Cause.** A run left its link beside its folder only as it finished unarchived.

**Fix.** It leaves one as it opens. Only its own machine follows that, since another could not tell a killed run from a neighbour's running job.

**Test.** `test_and_one_that_was_cut_short_there`.
