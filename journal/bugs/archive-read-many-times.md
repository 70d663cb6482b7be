# A job read its archive six times

**Found by** a model tester: `archived_snapshots_use_up_the_batch_job`. A job on wiped machines overran its wall-time limit, by 7 s of 40.

**Cause.** A start's first copy to the archive read all of it. A stop read all, and then each holder of a piece read that again for the exit code, which the margin did not allow for.

**Fix.** A start reads the inherited sets in turn, as it does its own. The test for 75 compares only the sizes of a run that has just read its archive for that very stop. The margin counts what is unread, at the pace of the readings so far.
A restart that the ranks have agreed on reads nothing, so it no longer records the run as archived. The job now read its archive 3.9 times, and ended after 35 s.

**Tests.** `test_a_stop_reads_its_runs_archive_once`, and `Behind.AStartsFirstCopyToTheArchiveDoesNotReadAllOfThat`.

Finished runs are still read by each holder. `mended_archives_use_up_every_job` had been mended before.
