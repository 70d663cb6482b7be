# SEG-Y traces were shuffled or out of place

A model that tested 0.3 found it. Scripts: `segy_bytes_hold_no_numbers`, `segy_uneven_coordinates`. The scalar at byte 215 had
none.

**How it showed.** With `inline_byte` pointing at zeros, a volume sorted by crossline was shuffled: 1,600 m/s off. A spliced line
had traces 200 m out of place. Equal delays with unlike scalars passed.

**Cause.** Naming the bytes turned off the search for numbers elsewhere, and was also the only way past that search. Only the
corners' coordinates were checked, and shifts were compared unscaled.

**Fix.** The search always runs, and `axes` now settles it. Each trace's coordinates are checked since [the readers'
rewrite](../model-files.md). Elevations and times are compared after their scalars.

**Test.** `test_bytes_that_hold_no_line_numbers_do_not_settle_the_order`, `unnumbered.sgy`, `delay_scalars.sgy` and
`scaled_delays.sgy` in `test_model_files.py`; `bent.sgy` in `test_model_signs.py`.
