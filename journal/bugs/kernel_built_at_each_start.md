# A kernel that f2py built at each start was refused as edited

Script: `kernel_built_at_each_start`, a known issue of 0.5.

**How it showed.** The resume of an unedited program with sums ended with 64.

**Cause.** The module's debugging data holds the name of its temporary folder.

**Fix.** [A compiled module counts by its loaded sections](../python-program.md). One that has such a name in a message, as with bounds checks, still needs a fingerprint.

**Test.** `test_a_module_that_is_built_again_counts_by_its_code` in `tests/bindings/test_program.py`.

**Cost.** Each file is hashed twice.
