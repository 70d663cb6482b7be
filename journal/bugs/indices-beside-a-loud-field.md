# Indices beside a loud field got noise

**Found by** a model tester: `indices_beside_a_float32_field_get_noise`. With a field of 2,000 to 4,000, 6,709 of 81,920 indices named another node.

**Cause.** [The list of whole numbers](indices-that-follow-the-state.md) was dropped whole once one value in 64 of them ended in .5. Cell centres did that too.

**Fix.** No guess is made for whole numbers under 2^14, or 2^43 in double: all but zeros are listed, always. Few of a field's values are both that small and whole. Larger ones are dropped only if large values end in .5.
A field that is rounded to halves or quarters now pays for its whole values.
Zeros are listed up to one value in 16, where it was one in 1,024, which lost flags of 0 and 1 (`flags_beside_a_field_get_noise`). That script's field now shrinks 8.8 times, for 9.8.

**Test.** `Takeover.SmallIndicesArriveWholeWhateverTheFieldBesideThem`.
