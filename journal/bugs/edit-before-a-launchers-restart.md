# A launcher's restart went on with an edited input

Script: `edit_before_a_launchers_restart_slips`, found by a model that tested the comparison of inputs. It is in 0.5 too.

**How it showed.** A declared friction came from a file, which was edited while the job ran. After a kill, the field was 6.8% off both problems, with exit code 0.

**Cause.** The same command was taken for the same inputs, so a restart compared none.

**Fix.** It compares them as a start with a fingerprint does: a certain change is refused, and a doubt is not.

**Test.** `check_restarts` in `tests/run/stored_inputs_checks.py`.

**Cost.** No new pass over the inputs, since each start already took their sums. An input with a pointer or unset padding, which the manual rules out, now ends the job at a restart.
So does, on other boxes, one whose reals depend on the boxes other than [by their ratio](box-length-taken-for-an-edit.md). Both were refused by hand already.
