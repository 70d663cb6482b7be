# A height that starts at 0 was read as a depth

A model that mended the model readers named it. Script: `height_from_zero_read_as_depth`.

**How it showed.** A netCDF model whose plain `z` is the height above its base was read upside down, with exit code 0.

**Cause.** A plain `z` from 0 upward is how most files give a depth, and nothing in the coordinate tells the two apart.

**Fix.** The speeds are the other witness. If the reader has only presumed a depth, and the upper half is then over 2% faster than the lower, the file is refused with the key `z_starts_at`.
Refusing every plain `z` was the other option. It would break most files that 0.3 read rightly.

**Test.** `height_from_0.nc` in `test_model_signs.py`. **Cost.** One pass over the speeds. A sound file with a fast top needs the key.

**What is left.** A height is still read as a depth if the model is no faster at its bottom. No check can see that: the same bytes are a sound model in depth.
