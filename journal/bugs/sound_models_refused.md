# Sound model files were refused for their other attributes

A model that tested the work on model files found it. These were leads, with no script.

**How it showed.** `space_order = 8`, `snapshot_interval = 50`, an `azimuth`, the word "deepest" in a description, and surface
elevations in SEG-Y each needed a key. 0.3 read those files.

**Cause.** Signs were known by single words.

**Fix.** Signs that name the survey or the run are passed over, and a single number is no order of axes. A rotation leaves the
grid as it is. "Deepest" counts only with a word such as "first". An elevation does not move a trace's first sample; a datum does.

**Test.** `of_the_run.h5`, `surface.sgy` and `deepest.h5` in `test_model_signs.py`.
