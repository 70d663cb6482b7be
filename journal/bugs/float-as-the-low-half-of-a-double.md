# An edited float passed for a double's round-off

Scripts: `edited_cell_of_an_untyped_input_is_missed`, found by a model tester.

**How it showed.** A resume with a fingerprint went on after an edit of a float32 at an even place of an input with no type. So it did for a struct of two floats.

**Cause.** Such bytes had changed only as much as both readings said.

**Fix.** [The reading as floats counts, unless the low halves are noise.](../changes-at-any-size.md#inputs)

**Test.** `test_bytes_of_no_type_count_as_floats_unless_they_are_doubles`.
