# sbx-wave mixed the machines' unlike files

A model that tested 0.3 found it. Scripts: `run_file_copies`, `linked_model_copies`.

**How it showed.** After the first machine died, the job read the next one's stale run file, and ended 17 times over its limit. A
stale file behind an HDF5 link, a virtual dataset or external storage put the traces 45% off. Both had exit code 0.

**Cause.** Only rank 0 read the run file, and only the model's named file was compared.

**Fix.** Each rank that can read the run file compares it with rank 0's. One that has none still passes, as the manual allowed.
The HDF5 reader reports each file that it takes values or attributes from, and each is compared.

**Test.** `test_wave_copies.py`.

**Cost.** Every rank reads the run file, and a machine's own copy of each linked file is read whole.

**Not built.** A restart still takes up an edit of a shared run file. The result then agrees with that file as it stands, and
refusing would end jobs whose scripts write the file at each start.

**Two mistakes,** found by a model that tested the fix. The copies were compared by their bytes, so a comment on a spare ended the job
(`spares_run_file_ends_the_job`); now their values are. And an absent external file that holds no value was opened; now it is left out.
