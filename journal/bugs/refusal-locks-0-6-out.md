# A refusal locked 0.6 out of its store

Script: `refusal_locks_0_6_out_of_its_store`. Found by a model tester of 0.7.

**How it showed.** The refusal said to finish the job with 0.6, which then could not read the roster.

**Cause.** Each start wrote format 6 before its program was compared.

**Fix.** See [what a refusal leaves](../what-a-refusal-leaves.md).

**Test.** `test_a_roster_gets_a_later_format_only_with_a_save`, `test_the_run_keeps_its_archive`.
