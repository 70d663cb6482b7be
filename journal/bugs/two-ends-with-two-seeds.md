# The two ends of a block disagreed on the dither

Script: `block_arrives_outside_its_bound`. Found by a model that tested 0.5 (record).

**How it showed.** In test steps, 18 of 1,572 blocks were over their declared bound, by up to 1.77 times. Each came just after a raw frame.

**Cause.** A coder kept the seed that it was made with. A raw frame makes an encoder and no decoder, and a new draw could come before the decoder was made.

**Fix.** The seed comes with each payload, in `codec::Step`, so no coder has one to keep. It costs nothing.

**Test.** `EveryBlock.*` in `coders_test`, which fails if a coder keeps its first seed.
