# An export was not what its name said

**How it showed.** `--out traces.sgy` wrote NumPy's format. `--out /dev/stdout` put 67 more bytes after the array.

**Cause.** Any ending but HDF5's meant `.npy`. The closing message went to the standard output.

**Fix.** The ending decides. One that sbx cannot write is refused, as is a `--format` that belies it. There is no message when the array goes to the standard output.

**Tests.** `test_an_export_is_what_its_name_says` and `test_an_export_to_the_standard_output_has_only_the_array`.
