# sbx-wave's results could outlast every allocation

A model that tested 0.3 found it. Scripts: `results_outlast_wall_time`, `segy_outlasts_wall_time`.

**How it showed.** A run with 1,500 snapshots wrote all of them again at each start, and heard neither SIGTERM nor its wall-time limit meanwhile.
With 50,000 steps and 1,024 receivers, four allocations of 12 s in a row were killed in the SEG-Y file, and `traces.npy` waited for it.

**Cause.** The results were one stretch of work after the `Run`, with no memory of what was there. The resampler worked out its weights for every trace.

**Fix.**
- A trace file or a snapshot gets a line in `.receipts`: its name, the origin of its content, and its inode, size and time of change. A later start skips a file that matches.
- The origin is a random number for each stretch of steps that one start took in one pass. It is saved with the history, so a file from a pass that was given up, or from another store, never matches.
- `Run::heed_stop` is called between files and between batches of traces. It throws only if the run's end is saved and archived, since 75 gives up the disks. It is not called before the first piece of work, so small runs just end.
- `traces.npy` is published first. A batch of traces shares the weights.

**Options.** Skipping by name would take a given-up pass's file. Stamps in the checkpoint would miss files that are written after the last save. A digest of the content needs the recall that is to be spared.
Letting `recall` and `traces` throw on a stop would make any client that cannot resume its output start again for ever.
The first try at the SEG-Y file only replaced two sines a tap by a complex product. It passed on an idle host and failed under load.

**Tests.** `test_only_results_that_are_missing_or_changed_are_written_again`, `test_a_receipt_does_not_hold_for_the_steps_of_another_store`, `Checkpoints.WorkAfterTheEndCanHeedAStop` and `SegySampling.ResamplesEachColumnAsItWouldAlone`.
`test_a_snapshot_too_large_for_one_file_is_written_in_parts` expected the earlier snapshots to be cut anew for the later ranks. It now expects the ranks that wrote each.

**Cost.** The traces are gathered twice, once for each file. One C++ call is new. One file is not resumed in its middle.

**A regression.** Steps of 0.3 had no origin at first, so each stopped job wrote the same snapshots again (`snapshots_of_0_3_never_get_written`, found by a model that tested the fix). A digest of their times now stands in.

**The reading at a run's end.** The script still failed in 0.7, since a run's end read all kept results and heard no stop. It reads them twice after a restore: once as
the background check of a start ends, and once in `require_results`. The first now gives up as the wall time ends. The second hears any stop between batches
(`test_a_stop_cuts_short_the_last_reading_of_results_and_the_next_job_reads_all`).
Both begin anew in each start, so the script stays open. A note of how far the second had got [let a job give 0 with a lost frame](a-stop-hid-a-lost-frame.md), and was taken out.
