# A late step changed large `Bytes`, and the run stayed lossy

**How it showed.** By reading, and then in `test_step_bytes.py`: step 171 of 200 changed 32 MB of `Bytes`, and `why_exact` was empty.

**Cause.** A sweep compares large `Bytes` once in so many steps. The last comparison came as the trial closed, after the findings had been made.

**Fix.** Each stage of the analysis compares them before it concludes, if a step has been taken since.
