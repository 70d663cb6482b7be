# A field that 0.3 had rounded passed for any bound

A model that tested the work on surveys found it (`upgrade_keeps_loose_field`). 0.3 saved an image with an absolute bound of 0.1. After the upgrade the same command asked for 1e-6, resumed, and ended
with code 0, 96,675 times over that bound.

**Cause.** A ledger of 0.3 does not record the fields' bounds, and an unknown bound was taken to meet any.

**Fix.** A restore works out the least bound that could have left each field so far off, in the norm that it has now. The manifest has the largest error, and each stream its squared error.
That stands in for the unknown bound. Since 0.3 took the whole bound, such a field is then lossless for the rest of the pass.

Starting every such store over lost: stores of a release must resume. Judging `l2` by the largest error alone lost too, since one lone spike can be far more than the rms off.

**Test.** `tests/release/test_images_of_0_3.py`, on a store that 0.3 wrote. **Cost.** A restore makes one more pass over each field that was rounded under its own bound.

**Not seen.** The errors of restarts before 0.3's last checkpoint, and a `relative` or `gradient` bound that is lowered by less than a small factor.
