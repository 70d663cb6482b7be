# A shorter job overwrote finished gathers

Scripts: `fewer_steps_overwrite_finished_gathers`, found by a model that tested the operator's work.

**How it showed.** With checkpoints off, one job with fewer steps replaced every gather of a survey. Only the summaries went to `superseded/`.

**Cause.** Gathers were never set aside, since a store could write them again.

**Fix.** Just before new gathers are written, those of other steps move to `superseded/`. An extension has the old steps, so it moves nothing.

**Test.** `test_gathers_of_other_steps_are_set_aside`.
