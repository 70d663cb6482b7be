# A model with no vertical coordinate was read top first

**How it showed.** An HDF5 array of water over rock, stored bottom first, gave 3,000 m/s at the top, with exit code 0.

**Cause.** HDF5 and netCDF have no convention for that order. With no coordinate, `sbx-wave` took the one that it states for `.npy` files.

**Fix.** Such a file needs `z_starts_at`, as does one whose coordinate only counts nodes.

**Test.** `test_it_is_refused_with_the_cause`, for `bare.h5` and `bare.nc`.
