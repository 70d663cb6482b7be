# A passing read error on a piece gave 64

A model that tested under load found it. Script: `piece_read_error_is_bad_input`.

**How it showed.** On wiped disks, the archive gave EIO for one piece. The start exited with 64, which no launcher retries, and advised to start over.

**Cause.** Only the failures of manifests were remembered. A piece that could not be read passed for a lost one.

**Fix.** The checks of pieces remember an I/O error, a stale handle, a lost connection or a hung disk, on a machine or in the archive. If nothing can be restored, the start names it and exits with 70.

**Test.** `test_a_read_error_on_a_piece_is_no_bad_input`. **Cost.** A lasting error is retried up to `--max-failures` times.
