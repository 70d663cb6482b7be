# Both copies of a piece lay in one rack

A model that tested 0.3 found it: `rack_holds_both_copies`. With racks of 3, 2, 1 and 1, the loss of the first left no checkpoint.

**Cause.** One shift round the ring served all machines. Racks only broke ties between shifts, and no shift crosses racks of unequal size
everywhere.

**Fix.** A piece meets its quota only if its copies are in two racks, or no disk works in a second. `Placement::next_holder` passes over the
rack that has them all. Saves, restarts and the care of old pieces all ask `Cluster::meets`, so old stores are spread at their next start.

**Test.** `Copies.EveryCheckpointOutlivesAnyRack`, `Copies.ARestartSpreadsOldCopiesOverTheRacks`, and the judge's `check_racks`.

**Cost.** The load is no longer even. With two racks that differ by a machine, one disk takes three pieces for two. A rack with most of the
machines sends all its second copies to the few others. Two racks of two have only four pairs that cross, so every other save has third
copies there. `Placement.ACheckpointAndItsParentShareNoPartnersAndLoadMachinesAlike` had demanded an even load in those cases, which only a
copy in the same rack can give.
