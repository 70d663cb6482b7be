# A field lost its own bound as its sum cancelled

Found by a model that tested the fixes of 0.6 under load. Script: `own_bound_lost_as_a_sum_cancels`.

**How it showed.** A displacement was summed under `l2`, and the job was stopped once while it was large. It ended near zero, and 137 times over its bound, with exit code 0.

**Cause.** A save rounds such a field by its size then. Nothing held that error against the last size.

**Fix.** The record has each field's error over its size. A restart adds its share, and each save scales it by how far the field has shrunk since. Under `relative` that is the value that has shrunk most.
If it is over the bound in the audit, the run is taken again, and later passes save such fields losslessly.

A snapshot or a running mean forgets its error. The first fix tested only whether the last step replaced the field, and a model that tested it found `snapshot_field_costs_a_pass` and `running_mean_costs_a_pass`.
Now local test steps measure what each of the latest steps leaves of an error, if the field has shrunk. They go back up to 128 steps at a save and 4,096 at the end, at two test steps each.

To save them all losslessly would also be right. But the usual sum grows, and would lose its compression for nothing.

**Test.** `tests/run/test_shrinking_fields.py`.

**Cost.** A second pass, if a run was restarted and the field ends at under half its size then. Under `relative` that is nearly any sum of terms with both signs, so `absolute` suits those. A restored `relative` field keeps a copy in the store.
