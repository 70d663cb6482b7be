# A node's store could fail the whole job

A model that tested 0.3 found it. Script: `store_in_a_drop_box`. The read-only store was found by reading.

**How it showed.** A first start in a folder of mode 1733 ended with 70. One store that had turned read-only ended `sbx run` with
64.

**Cause.** The vote file synced a parent that it could not open, and called any failure to open itself bad input.

**Fix.** A parent that cannot be read is not synced, as for checkpoints. A full or failing disk, or a used store that is now
read-only, gives that node 70.

**Test.** The last two of `test_launch_host.py`.
