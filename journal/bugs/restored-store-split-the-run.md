# A backup that became a machine split its run

Scripts: `restored_store_splits_the_run`, found by a model that tested the operator's tools of 0.5.

**How it showed.** One machine's backup was put on another, and both ran the job. `export` then saw two runs, and `verify` failed both.

**Cause.** A machine was known by the first lines of its log.

**Fix.** Two stores that one start has used, and whose logs have parted, are two machines.

**Test.** `test_a_backup_that_became_a_machine_is_one`.
