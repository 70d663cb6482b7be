# A branch's checkpoint of the same step locked a folder out

A model that tested the operator's tools found it. Scripts: `original_refused_after_new_folder`, `stopped_branch_is_refused`.

**How it showed.** A branch that had taken no step had archived its checkpoint. Its original, or its own next job, then exited with 64: "step 200 from another job" would replace step 200.

**Cause.** Checkpoints of one step were ordered by incarnation and a random id. If the archive's came first, it was refused as an intruder.

**Fix.** At the same step, the machines' own come first. The other is still taken if those cannot be read.

**Test.** `test_a_branch_in_the_archive_at_the_same_step_does_not_lock_its_original_out`. **Cost.** None.
