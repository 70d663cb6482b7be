# Stores that could not be read gave exit code 0

**Found** by a model tester, in 0.7 too: `unreadable_stores_give_0`, `stale_stores_give_0` and `stale_archive_starts_from_step_0`.

**How it showed.** A run's archive fell behind, and then all stores failed before the job's end. Under `mpirun` it gave 0, which lets the disks be wiped. And wiped machines began at step 0 while their archive's mount was stale.

**Causes.** Unreadable stores counted only if some store named an archive, which only a readable one can. And ESTALE always passed for absence, since NFS gives it for a file that another host has removed. But it gives it for every name on a lost mount too.

**Fix.** The archives that the job has named count as well. The file system turns ESTALE into ENOENT only where a folder above can be read and lacks the name, and nothing else takes it for absence. That costs one listing for each such error. A tester of this fix found the same mistake in `sbx-wave`, where a stale `--out` gave 66 (`stale_output_mount_fences_the_job`). It was tested with a shim, and not on a real NFS.

**Tests.** `test_stores_that_fail_before_the_jobs_end_hide_no_unarchived_result`, `test_a_stale_archive_is_no_empty_one` and `test_a_stale_name_that_its_folder_lacks_is_absent`. The last guards what already worked.
