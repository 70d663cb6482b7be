# Two lost disks took an array that was kept after the end

A model that tested under load found `kept_after_end_two_losses`. The array had its three copies, but two lost disks took a piece of the last state. The resume fell back, and `recall` said that it was never kept.

**Cause.** Only the last manifest lists such an array, and a checkpoint is read whole or not at all.

**Fix.** [Every result's state gets a third copy](two-machines-took-a-result.md). At first only a `keep` after the end gave it one. Taking arrays from a checkpoint that is passed over was the other option, but they would then stand beside steps that are taken again with other noise.

**Test.** `test_an_array_that_is_kept_after_the_end_outlives_two_disks`. **Cost.** One more copy of the last state, where the disks have room, and the time to send it.
