# A late prune deleted pieces of the checkpoint that was being saved

A model that tested 0.3 found it: `late_prune_takes_a_copy`. A checkpoint counted as saved with one copy of some pieces, or none, and no
machine had failed.

**Cause.** A loop on `end_step` offers its state, and holds the commit for the step's results. A kept array then has a higher serial, and
moved the horizon past the state, which no retention listed yet. The order to delete waited behind a slow disk, while the machine's other
rank wrote the state.

**Fix.** A retention lists every set that rank 0 holds on offer. Whatever is offered later is past the horizon.

**Test.** `Copies.ALatePruneSparesAStateWhoseCommitIsHeld`. The simulation can now hold commits, and stall one rank's disk thread.

The script passed once before the fix, on a busy host, where the other disks were slow too. The cause was still there. Keeping the horizon
below the oldest offer would also work, but erased frames would then wait for the commit to free their room.

**Once more.** A new disk call in the claim shifted the simulation's draws, and seeds 411 and 531 of `RandomSchedules.KeepThePromises` then failed. A start's first save prunes before it
copies, and spared its own state only because rank 0 was offering it. There rank 0 offers 2 ms late, and a slow disk ran the prune after the copy. Real ranks offer first, but the coordinator no longer counts on it.
