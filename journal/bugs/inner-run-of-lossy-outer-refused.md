# An inner run that was made from a lossy field could not resume

A model that tested 0.5 (loops) found `inner_run_of_lossy_outer_refused`. After one stop, every start gave 64.

**Cause.** The outer run's lossy step does not repeat. The inner run was taken again if that had changed its first state, but refused if it had changed its source or medium.

**Fix.** `Checks::doubt_for_new_noise` serves both.

A model that tested the fixes for 0.6 found that this let an edited inner run into the outer sum (`edited_inner_run_is_mixed_in`). So the problem's outline must be within ten of the outer run's tolerances. A misfit that magnifies the noise is thus still refused (`adjoint_of_residual_refused`). An inner run that outlasts every job still never ends (`inner_run_of_lossy_outer_never_ends`).

**Test.** `tests/run/test_outlived_results.py`: `test_an_inner_run_whose_source_has_new_noise_is_taken_again`. **Cost.** That inner run loses its saved steps.
