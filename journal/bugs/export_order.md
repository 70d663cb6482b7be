# `sbx export` refused a run beside its trial's archive

A rerun of the older scripts found it, after the fixes to folders. Script: `export_order`.

**How it showed.** A trial went on from a run's archive, and the run itself went further. `sbx export STORES ARCHIVE` ended with 64, for two runs.

**Cause.** A new folder that resumes from an archive is now a branch with an id of its own, so that the two are never mixed.

**Fix.** A reader takes the furthest run if every other is only an archive that is behind it and holds pieces that it wrote. A branch that is further, or shares no piece, is still a doubt, and is refused.

**Test.** `test_a_trial_in_the_archive_does_not_hide_the_run_that_is_further`. **Cost.** None was measured.
