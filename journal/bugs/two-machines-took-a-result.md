# Two lost machines took a result

A model that tested 0.4 found these under load.

| Script | How it showed |
| --- | --- |
| `short_shot_two_losses` | A shot's only checkpoint was gone, and the survey ended with 64 for good. So would any run between its first two saves |
| `kept_after_end_two_losses` | An image that was kept after the end had a good copy, but its checkpoint's state had none |
| `chain_refused_after_two_losses` | A result's last steps were taken again with other noise, and the next run was refused |
| `failed_disk_leaves_finished_shots` | A disk failed, the job went on, and the next single loss took a finished shot |

**Cause.** The promise for two machines rests on the checkpoint before. A first checkpoint has none, and that of a result is not the same thing.

**Fix.** Once they are saved, both get a third copy, unless there is an archive. No manifest counts on it, so it cannot fail a save, and it gives way on full disks.
The [steward](../looking-after-other-runs.md) also looks again when a run finds that a disk has failed since the last.

Asking for three copies in the save was the other option. The extra ones would compete with the required ones for room, and the manifest would not say which may go.

**Tests.** `Copies.AFirstCheckpointOutlivesAnyTwoMachines`, `test_a_result_outlives_any_two_machines` and `test_a_result_s_extra_copy_gives_way`.

The first and third scripts kill every holder of a piece, which is now three machines. They pass with the first two holders.
`Refusals.AStartThatLacksPiecesChangesNothing` and `Simulation.WithNothingToReadItWaitsLongerForAbsentHolders` lost a first checkpoint with two machines of six. They now lose it with three of eight.
`test_ls_lists_the_newest_first` counts three copies of its two results.

**Cost.** Half as much room and traffic again for those two checkpoints, on four machines or more.
