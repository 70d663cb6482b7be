# An edited float beside doubles was missed

**Found by.** A model that read the code: `edited_float_beside_doubles_is_missed`, and then `edited_float_in_24_bytes_is_missed`.

**How it showed.** A resume with a fingerprint and no test steps went on after an edit of a float32, in a struct of no type that also held a double.

**Cause.** The doubles' low halves are noise, so all the bytes were read as doubles. The edit was then in a double's last digits.

**Fix.** Each size of a struct up to 256 bytes is tried. A lane, which is the same 4 bytes of each struct, is a double's low half if its values are wild or repeat their digits. The size that shows the most other lanes wins, and those lanes become a column of float32 with sums and tiles of its own.
Under 12 structs, the whole list counts as one. A double can then pass for floats, so the lanes must be the stored ones and the change must exceed the round-off of doubles.

| Option | Outcome |
| --- | --- |
| Judge the halves for each of a form's 16 sums | Built first. In a struct whose size does not divide 64 bytes, floats share their sums with doubles. Tiles were not judged at all |
| Sample the structs at even steps | Built. Multiples of 1 / 7.7 repeat their low halves, one of which passed for floats and drowned the real ones |

**Cost.** An input of no type takes one more sum of 46 kB, unless its summary is recalled. One with both types also takes a copy of its floats, and their sums. A start with no test steps can need `SBX_ACCEPT_CHANGED_INPUTS=1` if a short list of doubles of no type has changed by over 1e-11, or a struct's double that is the same in all cells has by over 16 last digits.

**What no fix can see.** In under 12 structs, an edit of under about 1% to the first of two floats. The same eight bytes, before and after, are a double that has changed by 1e-11, as a sum in another order does. Nothing in them tells the two programs apart, so the program must: an input with a type has no such limit.

**Test.** `test_so_do_the_floats_of_a_struct_that_has_doubles`.
