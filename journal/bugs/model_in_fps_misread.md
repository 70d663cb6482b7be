# A model in "fps" was taken as m/s

A model that tested 0.4 found it. Script: `model_in_fps_misread`. With `velocity_units = "fps"` or `long_name = "P velocity in fps"` the run ended with 0, on speeds 3.28 times too high.

**Cause.** "fps" and "kms" had been narrowed to attributes whose whole name is a unit's, since they have other meanings.

**Fix.** They also count in the array's name, and in an attribute whose name has words for both speed and unit, where "feet" now counts too. "fps" counts in any text of the speeds' own, and "ftps" and "kmps" anywhere.
Such a file is refused until the run file gives `model.units`.

**Test.** Four files in `test_model_signs.py`, and `film.h5`, which has the other meanings and is still read.
