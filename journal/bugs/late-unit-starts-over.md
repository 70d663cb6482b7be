# A change of unit makes a sound run start over

Script: `late_unit_starts_over`, found by a model that tested the fixes of the test steps (probes).

**How it showed.** From step 150 of 200, a step sends its field in a unit four times as large. The run starts over exactly. Its answer is right.

It does so without `validated` too, and with a unit a quarter as large, in which the noise does less harm.

**Cause, by reading.** A look takes from the late step what the same noise does in the typical step (`Residual::take`). In another unit the two differ, and it books the difference as unforeseen error.

**Open.** The late step could be its own reference wherever `cargo_varies`. That was not built: the look would then miss noise on a source's pattern, whose harm changes from step to step.
