# Exports misnamed their values

**Found by** model testers. All gave exit code 0.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `fortran_export_swaps_x_and_z` | Only `describe` stored Fortran's order of axes | `create` stores it, and `--axes` gives it for older stores | `test_fortran_keeps_its_order_with_no_description` |
| `netcdf_export_of_complex_array_opens_empty`, `complex_export_opens_without_its_array` | netCDF skips an array whose compound type has no name in the file | The type is named, and the file keeps its order of creation, so netCDF meets the type first | `test_xarray_finds_a_complex_array` |
| `segy_merges_close_receivers` | Coordinates were never finer than millimetres | Tenths of one where that would blur receivers, and a remark if it still does | `test_segy_keeps_close_receivers_apart_or_says_so` |
| `resampled_gather_ends_in_wrong_samples` | The filter was cut off at a trace's end | The trace goes on as its point reflection | `SegySampling.ResamplesStepsThatDoNot`, which had left the ends out |
| `export_ignores_a_failed_write`, `failed_export_replaces_the_values` | The draft replaced the earlier file with no sync. The first fix synced and renamed the two files of XDMF in turn | All drafts are synced first | `test_a_write_that_fails_late_leaves_the_earlier_files` |
