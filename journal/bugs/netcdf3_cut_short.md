# A netCDF-3 file that lacked its last bytes was accepted

A model that tested 0.3 found it. It was a lead, with no script.

**How it showed.** The library gives zeros past the end, and `add_offset` makes likely speeds of them.

**Cause.** The least size was worked out for the classic format with no padding and no free space after the header.

**Fix.** The reader takes each variable's offset from the header, and works out where its last value ends, records included.

**Test.** `test_a_netcdf_3_file_needs_its_last_value`, for three formats and three layouts.

The other lead, HDF5 chunks that were never written, was closed by [the readers' rewrite](../model-files.md): see `holes.h5` and
`half.h5` in `test_model_signs.py`.
