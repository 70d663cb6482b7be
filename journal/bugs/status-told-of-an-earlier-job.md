# `sbx status` called a killed job finished

Scripts: `status_calls_killed_job_finished`, found by a model that tested the operator's tools of 0.5.

**How it showed.** After a trial under `sbx run`, it said "finished" of every later job under `sbx supervise` in that store.

**Cause.** It trusted the nodes' votes, which only nodes write.

**Fix.** `run_started` logs the nodes' vote, or 0. If the last start had none, and came after the votes were written, those are of an earlier job. The first version did not ask when it came (`status_hides_a_later_job_of_nodes`, found by a model that tested it).

**Test.** `test_status_forgets_the_nodes_of_an_earlier_job`.
