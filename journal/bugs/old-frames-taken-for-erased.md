# Lost frames of 0.2 passed for erased ones

Script: `verify_old_series`. Found by a model that tested 0.3.

**How it showed.** The oldest part of a series of 0.2 was purged from both machines. `sbx verify` said "ok", the run was extended and ended with 0, and the series could not be exported.

**Cause.** When 0.2 erased frames after a run's end, it deleted their files and left the manifest. So every part with no files was taken for erased.

**Fix.** 0.2 logged that deletion after `run_finished`, and nothing else is logged there. The machines' logs now decide. If none has an end, as with an archive alone, only the last parts of
a series count as erased: a migration erases from the end or all at once, and a purge takes the oldest. `verify` says how many parts it takes for erased.

**Not taken.** Calling all such parts lost would stop sound stores of 0.2 from resuming.

**Left open.** A store of 0.2 that did erase frames after its end still cannot tell those from lost ones.

**Test.** `test_old_frames_of_format_2_with_no_files_are_lost_unless_a_log_says_erased`.
