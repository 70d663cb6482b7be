# A stop gave 70 for machines that had saved nothing

A model that tested 0.4 found it. Script: `stop_with_nothing_saved_gives_70`.

**How it showed.** A job with an archive was stopped before its first save, with 75. The next had other machines, and was stopped while it waited for the old ones. It ended with 70, which no script retries.

**Cause.** An archive with a roster and no mark was taken for a sign that absent machines may hold a checkpoint.

**Fix.** There is no wait if that roster is the last start's, records a good end, and nothing tells of a save.

**Test.** `test_no_job_waits_for_hosts_that_stopped_with_nothing_saved`. **Cost.** None.
