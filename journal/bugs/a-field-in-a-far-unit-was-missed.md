# An edited field in a unit far from 1 was missed

**Found by.** A model tester, with `edited_permeability_of_a_struct_is_missed` and `edited_integers_of_a_struct_are_missed`.

**How it showed.** Each cell of an input was a struct of two floats: a permeability of about 1e-14, and a porosity. After a tenfold edit of the first, a resume with a fingerprint and no test steps gave 0, and 0.19 of the right result.

**Cause.** A form's sums allow each value the round-off of the loudest, since a difference such as 1 - exp(-x) has that of its terms. That drowns a field under 1e-6, also in a list with a type. And a float under 1e-12 or over 1e12 passed for the low half of a double.

**Fix.** The first start tries each size of a struct up to 32 values. A *far field* has one sign, spans less than a factor of 2^30, and is wholly under 1e-6 or over 1e9. The store keeps its two ends, its norm and a weighted sum. A start whose input has other bits holds each to 0.1% of its own size. On other boxes it compares the ends, for structs that belong to the nodes.

The low half of a double that is the same in all cells looks like such a field. A change of 1e-11 in the double moves it by 0.5%, and a float's round-off by a factor of 2^32 or more. So a change by a factor of over 2^24 is no edit, nor is one under 3% of a field that has only one value.

Whole numbers from 0 to 2^23 are denormal as floats, so a real float beside them drowned them too. In bytes of no type they are a far field, which must not change at all on the same boxes. But a possible low half may, if it stays under 17.

| Option | Outcome |
| --- | --- |
| Refuse any change over 1e-11 in bytes of no type | Not built. It refuses doubles that another CPU has worked out from floats |
| Count such lanes among the [found floats](a-float-beside-doubles-was-missed.md) | Not built. That column's sums drown them too |
| Find the fields anew in each start | Not built. An edit may move a field across 1e-6, so the stored lanes are read |

**Cost.** The first start takes one reduction of 8 kB for each real type of an input that may hold structs, and two small ones and a pass over its values if it finds a field. A later start with the same bits takes nothing. A field of round-off, such as sin(pi) in each struct, can need `SBX_ACCEPT_CHANGED_INPUTS=1` in another build.

**Left.** An edit of such a field that keeps its ends, and is under about 0.1% of its norm or comes with other boxes, still passes where there are no test steps: `edited_cell_of_a_far_field_is_missed`. So does an edit of whole numbers that are negative or were all 0. Tiles for each field would mend that, and were not built. A field that is declared as an input of its own has them.

**Test.** `test_so_does_a_field_in_a_unit_far_from_1`.
