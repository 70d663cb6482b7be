# Clearing out empty folders ended a job

A model saw it once while it tested 0.4.

**How it showed.** `find -type d -empty -delete` ran in an output folder. sbx-wave ended with 66. With the stores in there, any client's saves failed until it ended with 70. With the stores elsewhere, no more marks were left.

**Cause.** A gate is empty between saves, and so are sbx-wave's staging folder and a new `.sbx`. Their removal is how a successor fences a start.

**Fix.** A write that finds its gate gone makes it again, if the store is still its own before and afterwards. A claim of the archive did so already. The staging folder and `.sbx` each hold a small file.
A file in the gate would also have done, but the fault campaign counts any file there as a stray, and a purge by age would take it.

**Tests.** `test_a_run_goes_on_after_its_empty_folders_are_cleared_out` and `test_a_job_is_not_fenced_by_a_clear_out_of_empty_folders`. **Cost.** None while no write fails.
