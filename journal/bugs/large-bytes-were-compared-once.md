# Large Bytes were compared only after the first test step

A model that tested the clients found it. Scripts: `large_bytes_changed_unseen` and `large_bytes_state_refused`. Both are also in 0.3.

**How it showed.** A step that added its seismograms to 102 kB of `Bytes` ran lossily, and resumed with moved receivers. A solver with 98 kB of memory variables in `Bytes`
was refused for hidden state. On a small grid both ran exactly, as the manual says.

**Cause.** To save time, `Bytes` of over 64 kB were compared after a trial's first step only. That step is from rest, and adds zeros.

**Fix.** The limit is gone. `Bytes` are compared, and put back, after every test step. A run with none skips the agreement.

**Test.** `test_the_run_is_exact_and_names_the_bytes`, whose large case failed before the fix.

**Cost.** One call of each `save` and one comparison in each test step. That was not timed. It is noticed where a `step(n)` with no fingerprint has a long sweep and large `Bytes`.
