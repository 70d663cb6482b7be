# A virtual dataset whose source is its own file gave the fill value

A model that tested 0.3 found it. Script: `virtual_dataset_in_own_file`.

**How it showed.** Every node was 1,500 m/s with exit code 0, or a sound file was refused.

**Cause.** The file was open without locks. HDF5 opened it again, as the source, with its default access list, failed as the two
differed, and took the source for missing.

**Fix.** Locking is turned off in HDF5's default list too, and every file is opened alike. Before, only the named file was opened
without locks.

**Test.** `window.h5` in `test_model_signs.py`.
