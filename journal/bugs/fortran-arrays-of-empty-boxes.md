# Fortran's arrays for an empty box were refused

Scripts: `fortran_empty_window_ends_the_job`, `fortran_unallocated_array_on_empty_box`, found by a model that tested 0.5 (languages and connectors).

**How it showed.** A sound job ended with 64 for `u(:, :, 7:5)` in a stream, or for an image that was not allocated.

**Cause.** gfortran describes that section as it does an assumed size. An array that is not allocated lost its type.

**Fix.** An empty box settles the first. The second is described by an empty array of its type.

**Test.** `test_a_fortran_field_has_its_boxs_shape_or_both_are_empty`.

**Cost.** None.
