# Three models were read by a guess

A model that tested 0.3 found it. Script: `model_guesses`.

**How it showed.** A plain `z` from 1,200 to 1,340 m was upside down, a SEG-Y layout stanza was ignored, and km/s passed on a fine
grid: 1,400, 315 and 3,247 m/s off.

**Cause.** A plain `z` with no negative value was a depth. Extended texts were skipped. The check on the scale needed a source far
above the grid's band.

**Fix.** A plain `z` is a depth only if it starts within a step of 0. A stanza needs the two byte keys. Speeds under 20 need
`units` if the step is under a thousandth of its limit: a step that is stable for the true speeds always is, and a model in
consistent units hardly ever.

**Test.** `site.nc`, `layout.sgy` and `test_km_per_s_are_refused_on_a_grid_that_carries_the_source` in `test_model_files.py`.

**What is left.** An elevation that is called `z` and starts at 0 is still a depth, as in the run file.
