# A model file was presumed to fit unless a known word said otherwise

Scripts: `height_of_a_sea_model_read_as_depth`, `shear_speeds_taken_for_the_model`, `model_attributes_in_other_words_ignored` and `unwritten_top_planes_pass_as_water`, found by a model that tested 0.5 (leads). One that tested the fix (gathers) found `stated_shear_speeds_run_as_sound` and `stated_geometry_in_a_description_ignored`. Another (late) found that a title such as "Marmousi2", or an author, was then refused (`titled_model_of_0_5_refused`).

**How it showed.** A sea ran upside down, shear speeds ran as sound speeds, `step_size = 10` passed on a grid of 20 m, and unwritten planes ran as water. All ended with 0.

**Cause.** Each rule listed what is wrong, and let the rest pass.

**Fix.** Each now lists what is right. A lone array must be called the speed of sound. A vertical coordinate must say which way it points, so the test of whether the top is faster is gone.
A fill value is a gap anywhere. Where coordinates leave anything open, an attribute must be understood, or be one that a convention keeps for descriptions.
A 2D line of SEG-Y that lies along y is refused with the keys that turn it.

**Not taken.** Asking for `axes`, `z_starts_at` and `spacing = "ignored"` together, for an unknown attribute, would turn off the checks of a spacing that is understood. So that has one key of its own.
An array with no vertical coordinate still has its top first, since the run file's `model` defines it so for every format. Prose in a description is only searched for known words, numbers and the names of axes.

**Tests.** `test_the_keys_that_a_refusal_names_settle_it`, `test_a_lone_array_must_be_named_unless_it_is_called_the_sound_speed` and `test_a_line_of_segy_is_refused_with_the_keys_that_lay_it_along_x`.

**Cost.** Sound files that say too little need a key.
