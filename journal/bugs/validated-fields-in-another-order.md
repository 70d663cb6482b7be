# A validated run gave two fields each other's noise

Found by a model that tested the fix of [fields in another order](fields-in-another-order.md). Script: `validated_fields_in_another_order`.

**How it showed.** A `validated` `step(n)` sent two fields through one plan, in the other order in half of its steps. It ended at 7.8 tolerances, with exit code 0.

**Cause.** Only the sweep compared what each use carries, and `validated` skipped it. The client's word was true: every step had the same answer.

**Fix.** A lossy `validated` run with plans takes each step once with local exchanges, and prices those that send other data. It judges no answers, so it refuses nothing. The script stays compressed, and ends at 0.42.

**Test.** `Pricing.CoversThemInAValidatedRunToo`.

**Cost.** One local step for each step that the run takes, and for up to 128 more. An `advance` pays nothing.

**Two regressions.** The first form swept all steps before the run, also those that `end_here` would cut off. A model that tested the fix found that (`validated_run_sweeps_steps_it_never_takes`).
The steps are now compared 32 at a time, ahead of the real ones, and the record says how far that has got. The script makes 432 calls, where it made over 2,000 and 0.5 made 193. See `test_a_validated_run_looks_only_at_its_next_steps`.
At first each resume paid it too. A model that tested the fix found that (`validated_run_sweeps_at_every_resume`), and `test_a_validated_resume_does_not_sweep_again` holds it.
