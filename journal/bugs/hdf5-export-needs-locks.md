# An HDF5 export needed file locks

Script: `hdf5_export_needs_file_locks`, found by a model that tested 0.5 (outside).

**How it showed.** Where `flock` fails, `sbx export -o u.h5` gave 70.

**Cause.** HDF5 locks a new file by default.

**Fix.** The export turns that off. It writes a draft that nobody else knows.

**Test.** `test_an_hdf5_export_needs_no_file_locks`.
