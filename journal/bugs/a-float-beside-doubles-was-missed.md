# An edited float beside doubles was missed

**Found by.** A model that read the code: `edited_float_beside_doubles_is_missed`.

**How it showed.** A resume with a fingerprint and no test steps went on after an edit of a float32, in a struct of no type that also held a double.

**Cause.** The doubles' low halves are noise, so all the bytes were read as doubles. The edit was then in a double's last digits.

**Fix.** The halves are also judged for each of a form's sums, which takes every 64th byte. A change in a sum that holds floats counts. Under 1 kB a few doubles can pass for floats, so there the change must also exceed the round-off of doubles, which takes an edit of about 1%.
No format changes, and one sum has 64 bytes in place of 8.

**Cost.** A start with no test steps can need `SBX_ACCEPT_CHANGED_INPUTS=1` in two more cases: a short list of doubles of no type has changed by over 1e-11, or a struct's double that is the same in all cells has by over 16 last digits.

**What is left.** If a struct's size does not divide 64 bytes, its floats share their sums with doubles (`edited_float_in_24_bytes_is_missed`). That needs sums of their own in the store. Tiles are not judged so either, so a small edit of one float among many millions can be missed.

**Test.** `test_so_do_the_floats_of_a_struct_that_has_doubles`.
