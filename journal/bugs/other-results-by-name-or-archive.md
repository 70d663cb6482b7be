# An old name or an archive cost a folder its snapshots

A model that tested 0.4 found both. A finished run was wanted again with snapshots. Each new start took no step, and ended with 0 and only the last snapshot.

| Script | Cause | Fix |
| --- | --- | --- |
| `reused_name_lacks_snapshots` | An empty folder branched from the store under its name, with no look at `results` | It founds a new run, if the machine that would have the mark is there with its disk |
| `new_folder_with_archive_lacks_snapshots` | A new folder turned the other's store down, and then resumed from that run's archive | The archive is another run's, as for one that is too lossy |

A start that finds nothing but the archive, with the old folder gone, still resumes from it. That is also how a job recovers from wiped disks.

**A third bug**, found by the test of the second. A start that left another run's archive alone ended with 66 at its first save, if that run's incarnation was the higher:
always after a restart, and otherwise by the draw of the ids. An exact run beside a lossy run's archive did so too. The archiver listed the archive under its own incarnation, which reads no later
owner's files and takes that owner for a successor. An archive that the start does not hold is now listed with none. A claim of it is still fenced.

**Found by a model that tested the fix.** A folder that was moved to another file system, and went on with other snapshots, took its own archive for another's
(`moved_folder_loses_its_archive`). A branch now keeps the archive of the run that it came from. And after a wipe, a run took the archive that it had left alone. Its mark now
keeps it out, so the start is refused. The tests are `test_a_moved_folder_keeps_its_archive_with_other_snapshots` and `test_an_archive_that_was_left_alone_is_not_taken_after_a_wipe`.

**Tests.** `test_nor_does_an_old_name_or_an_archive_cost_it_snapshots` and `test_another_runs_archive_fences_no_start_by_its_number`.
`test_an_archive_that_is_all_that_is_left_resumes_with_other_snapshots` is the sound neighbour.

**Cost.** The new run is not archived until it has an archive of its own. Its start says so.

**What is left.** A tighter bound on frames is refused in both cases, since a series may be opened after the store is chosen: `tighter_frames_in_a_reused_name`. No fix was tried.
