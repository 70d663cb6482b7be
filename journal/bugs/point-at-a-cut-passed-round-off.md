# A point at a cut passed the bound at round-off

Found by a model tester. Script: `round_off_over_its_bound_at_a_cut`.

**How it showed.** A hyperviscosity on blocks of 2,048 planes erred by 8.9 x 2^-24, where 6 is promised.

**Cause.** An edge mode was one float sum over half of a block's cosines, all of which such a point excites. Its round-off grew as their root.

**Fix.** It is summed in stretches of 128, and the error is 3.5. Blocks of up to 256 planes keep their bits.

**Test.** `test_a_point_at_the_cut_of_thick_blocks_keeps_the_bound`.
