# Units in an attribute's name or text were not read

A model that tested the work on model files found it. Script: `spacing_units_unread`.

**How it showed.** `dx_ft = 20` passed on a grid of 20 m, and speeds with `uom = "ft/s"` were read as m/s: 3.28 times off, with
exit code 0.

**Cause.** A stated step could be in any of three units, whatever its name said. A unit of speed counted only under a name with
the word "unit".

**Fix.** A length takes its unit from the end of its name, or from a sign such as `spacing_units`. Speeds with no `units` are
refused if any text beside them names another unit of speed.

**Test.** `step_in_feet.h5` and the four after it in `test_model_signs.py`.
