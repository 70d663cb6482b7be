# Large Bytes were compared only after the first test step

A model that tested the clients found it. Scripts: `large_bytes_changed_unseen` and `large_bytes_state_refused`. Both are also in 0.3.

**How it showed.** A step that added its seismograms to 102 kB of `Bytes` ran lossily, and resumed with moved receivers. A solver with 98 kB of memory variables in `Bytes`
was refused for hidden state. On a small grid both ran exactly, as the manual says.

**Cause.** To save time, `Bytes` of over 64 kB were compared after a trial's first step only. That step is from rest, and adds zeros.

**Fix.** `Bytes` of any size are compared, and put back, after each of a trial's first 16 steps, and after every step once one has changed them. Otherwise large ones are compared once for each 64 kB of their size in steps.
A step that writes to them only in the last of those stretches is put back, but does not make the run exact.

**My first fix compared them after every step.** The sweep is as long as the run, so 1,000 steps with 32 MB took 92 s to begin, against 1.3 s (`large_bytes_slow_the_sweep`, `large_image_slows_checks`).

**Test.** `test_the_run_is_exact_and_names_the_bytes`, whose large case failed before the fix.

**Cost.** That start now calls `save` 59 times, against 18, and took 2.1 s on a busy host. `test_a_sweep_does_not_save_large_ones_in_every_step` guards it.
