# A stream did not test a field's shape, or C's reals

Scripts: `stream_field_of_wrong_shape`, found by a model that tested 0.5 (connectors).

**How it showed.** `append_field` took `u.T`, and 472 of 480 values were misplaced. From C it also took NaN.

**Cause.** The bindings passed only bytes.

**Fix.** Python and Fortran use the shape test of the other calls, which now also takes a list of vectors (`vectors_in_a_stream_refused`). From C11 on, a macro passes the size of the reals by the pointer's type, so integers are still not tested.

**Test.** `test_stream_refusals.py`, `test_a_fortran_field_has_its_boxs_shape_or_both_are_empty`, `test_a_stream_of_c_tests_its_reals`.

**Cost.** A pass over each frame of C.
