# A dead node ended a Slurm job

A model that tested 0.5 (outside) found it. Script: `lost_node_is_not_requeued`.

**How it showed.** A node died between two requeues. Slurm gave it to the job again, five launches failed, and the job ended with 233.

**Cause.** The batch script requeued only on 75, and Slurm takes 300 s to miss a node.

**Fix.** It requeues on every code that is not final. A file in the output folder counts those, and a 75 or a final code removes it.

**Test.** `test_codes_that_are_not_final_requeue_it`.

**Cost, and what is left.** A program that always crashes now takes six allocations to end.
