# Spares ran a run file that was edited for the next job

**How it showed.** Both machines were lost before the first save, each with its own `--out`. The spares ran 2,000 steps for the job's 3,000.

**Cause.** Every copy of the job's inputs was on the lost disks.

**Fix.** The archive has a copy too. It is read and written by a thread that the job waits for 2 s at most, since an archive may hang.

**What remains.** With no archive and no shared `--out`, nothing of such a job is left, and the spares begin as a new job would. The same holds if the edit names another archive.

**Test.** `test_spares_with_disks_of_their_own_find_the_inputs_in_the_archive`.
