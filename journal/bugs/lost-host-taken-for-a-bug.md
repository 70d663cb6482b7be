# A supervisor took a lost host for a bug

A model that tested the first fixes after 0.5 (tools) found it. Script: `supervise_takes_lost_host_for_a_bug`.

**How it showed.** A host rebooted for 15 s. Five launches failed in under 10 s, and the job ended with 255.

**Cause.** Every code but 137 counted as the program's own.

**Fix.** [A failed launch counts as a lost machine](../whom-a-supervisor-blames.md), and the pauses double.

**Test.** `test_launches_that_fail_after_one_has_not_are_a_lost_hosts`.

**Cost, and what is left.** A host that is gone for good ends the job only after about eight minutes.

**What it broke.** A model that tested it found that a script which skips finished ranks, and then fails, was retried for minutes: `own_failure_taken_for_a_lost_host`. After ranks have finished, a start with none now counts in full. See `test_a_step_that_fails_after_finished_ranks_lacks_no_host`.
