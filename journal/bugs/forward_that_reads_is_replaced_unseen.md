# A forward run that had read its model was replaced unseen

A model that tested 0.4 found it. Script: `forward_that_reads_is_replaced_unseen`.

**How it showed.** A forward run recalled its model from an earlier run. It got another source and a new folder, and the backward run kept its own. The job exited with 0 and the old image: 171,700 for 343,400.

**Cause.** A run that had read anything was [never taken for a replacement](input-moved-to-a-new-folder.md), since it may be another shot's backward run, whose results are final.

**Fix.** A reader's record has a digest of the folders that its forerunner had read. A run that has read just those can take that one's place. A backward run has read a forward run too, and so cannot.

**Test.** `test_a_forward_run_that_reads_a_model_is_not_replaced_unseen`. It also opens backward runs without their forward runs.

**A regression.** A model that tested the fix skipped the forward run beside a preview that had read the same model, and was refused (`skipped_forward_taken_for_preview`).
The other run must now have the forward run's arrays too, and the test has such a preview. One with the same arrays is still refused, as it was if it read nothing.

**Cost.** Eight bytes for each forerunner, in format 9 of the ledger. A backward run that is opened without its forward run is now refused beside another shot's unread forward run with the same model, as it was beside one that reads nothing.

**Not covered.** Passes that were begun with format 8, and a model that gets a new folder in the same start. Neither was run.
