# Another first machine deletes a finished run's parts

**Found by** a model tester: `new_root_deletes_a_finished_runs_parts`. With `--out` on local disks, the same command came again with the machines in another order. It wrote every snapshot again, and the earlier first machine's lists lost their parts.

**Cause.** Only the first machine's list said that a folder of parts was finished, or wanted.

**Fix.** Each machine has [a receipt for each of its parts](../output-in-turns.md#parts), so the new first machine writes only a list. No folder is deleted that any present machine's list names, which also covers the folders of 0.7.

**Test.** `test_only_a_lost_machines_parts_are_written_again`, in `tests/wave/test_wave_drafts.py`.
