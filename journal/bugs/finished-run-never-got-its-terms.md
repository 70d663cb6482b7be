# A finished run never got its known terms

Script: `export_of_0_5_lacks_near_field`, by a model that tested [the stored terms](exported-traces-lack-near-field.md) (folders).

**How it showed.** Release 0.5 finished a run with exact positions, and this one was given the same command. The exported traces were then 11.5% off traces.npy.

**Cause.** Terms are stored by a save, and a start that takes no step saved nothing.

**Fix.** A run whose store lacks the terms of any step saves once more as it finishes.

**Test.** `test_a_finished_run_of_0_5_gets_its_near_field_into_the_store`.

**Cost.** That one save.

**What is left.** With no such start, or with checkpoints off in it, the export is what 0.5's own was: the grid's samples (`unopened_run_of_0_5_lacks_near_field`). A survey does not open its finished shots.
`sbx export` cannot add the terms, since such a store has only digests of the sources, the receivers and the model. It cannot refuse just these runs either, since the fingerprint of 0.5 does not name the kind of positions.
To refuse all would take the sound traces of every run with nearest nodes, which was the default.
