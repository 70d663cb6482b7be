# A second pass in double went exact

The fault campaign found it, in `two_passes_restart_after_every_save`. At 0.3 it showed by `fft`.

**How it showed.** The answer was right, but starts in the second pass said that the field was too smooth for edge modes.

**Cause.** The edge modes' cut is chosen when the operator is planned, for the first tolerance. The second pass had a tolerance near 3e-5, and the cut's bias on this smooth field was 2e-5 to 3e-5.

**Fix.** In double the cut is 16 times lower. Planning again for a second pass was the other option, but the client owns the operator. In float, round-off would take such a tolerance anyway.

**Test.** The scenario. **Cost.** More edge modes in double, which was not timed.

**A test that it changed.** `test_a_finished_run_is_audited_again_for_a_lower_tolerance` needs a first pass whose traces fail at 1e-3. With less bias its pass met that limit, truly too (2.6e-4).
It now has three times the noise's energy, and the same assertions.
