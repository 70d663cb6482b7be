# Thin blocks and early ones passed the cap

Found by a model tester. Scripts: `thin_blocks_pass_the_cap`, `cap_on_blocks_comes_late`, `boxes_cut_along_z_pass_the_cap`, `six_planes_pass_the_cap`.

**How it showed.** Blocks of two planes erred by 3.8e-4 of their rms, where 2e-4 is promised. A shot from rest had up to 14 times the cap until step 132.

**Cause.** Only the star's way out was capped, and a thin block's modes are all of it. The cap also waited for two stretches of 50 steps.

**Fix.** Every whole block of an operator is capped, from the first step. The first fix missed the reshape of boxes that are cut along z, and thin blocks that go by edges. [The design](../the-cap-on-a-block.md#every-whole-block-from-the-first-step) has the cost.

**Test.** `test_the_cap_holds_on_every_way_from_the_first_step`.
