# A model's coordinates were not held against the spacing

Scripts: `line_numbers_hide_a_models_spacing` and `coordinates_in_feet_pass_as_metres`, found by a model that tested the operator's tools (field).

**How it showed.** A netCDF model ran at 20 m, though its `cdp_x` was 25 m apart, or its coordinate was labelled "x (ft)".

**Cause.** Only the most telling coordinate of an axis was compared, and line numbers won. A coordinate's unit was read only from `units`.

**Fix.** Where the winner is a numbering, every coordinate that is certainly the array's is compared too. A unit counts as a whole attribute of a coordinate, or at its end in brackets or after "in". An unknown one in brackets at the end of `long_name` is refused.
The first fix took any word, so "500 m west of the well" outranked the file's feet. A model that tested it (folders) wrote `comment_outranks_the_stated_unit` and `label_with_an_unlisted_unit`.
A rotated survey with line numbers now needs `spacing = "ignored"`, as one without them did.

**Tests.** `numbered_lines.nc` and `labelled_feet.nc` in test_model_signs.py.
