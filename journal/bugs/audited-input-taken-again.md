# A later run was refused if its input was audited, but finished after it

Script: `audited_run_taken_again`. A model that tested 0.4 found it.

**How it showed.** With a lower tolerance the first run was taken again. The second, which starts from its state, was refused as another problem, at every start.

**Cause.** Only `finish` told the process's later runs that a result had been replaced.

**Fix.** An audit that passes at the last step does so too.

**Test.** `test_a_run_follows_one_that_is_taken_again_and_audited_but_finished_later`. It costs nothing.
