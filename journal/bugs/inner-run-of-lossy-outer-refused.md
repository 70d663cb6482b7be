# An inner run that was made from a lossy field could not resume

A model that tested 0.5 (loops) found `inner_run_of_lossy_outer_refused`. After one stop, every start gave 64.

**Cause.** The outer run's lossy save and step do not repeat, so the inner run met another source.

A first fix took the inner run again for any difference. Models that tested it found an edit in the outer sum (`edited_inner_run_is_mixed_in`). A limit of ten tolerances then refused a misfit, which magnifies the noise (`adjoint_of_residual_refused`).
An inner run that outlasted a job began anew in each (`inner_run_of_lossy_outer_never_ends`).

**Fix.** Once a run has had an inner run, the save that `save_next` asks for and the step after it are exact. The inner run stores a digest of the outer state. If that comes back, any difference is an edit, and is refused.

sbx cannot foresee the first inner run. But the outer one then has no older result to mix it with, so it is taken again for any difference. That happens once, since the step after the resume is exact.
The launcher's own restart has no edit either. The limit of ten tolerances remains for the rest, such as an outer run with an inner one in every step, and only refuses.

**Test.** `tests/run/test_outlived_results.py`: the tests of the first and of a later inner run. **Cost.** One lossless save and one exact step for each inner run that `save_next` announces.
