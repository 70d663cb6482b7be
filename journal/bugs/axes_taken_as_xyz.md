# Axes that were named but not understood were taken as x, y, z

A model that tested 0.3 found it. Scripts: `axes_taken_as_xyz`, and for names of coordinates and units `listed_coordinate_ignored`
and `stated_units_unread`.

**How it showed.** Models with equal sides were transposed, turned over or 3.28 times too fast, with exit code 0.

**Cause.** What the reader did not understand counted as not stated. That included the references to scales, which `H5Ocopy`
breaks.

**Fix.** Unknown names, listed coordinates and attributes in any case came with [the readers' rewrite](../model-files.md). A scale
that cannot be followed now counts as an unknown name, so equal sides need `axes`.

**Test.** `copied.h5` and `foreign.nc` in `test_model_signs.py`.
