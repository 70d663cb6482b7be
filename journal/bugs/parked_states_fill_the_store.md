# Raw states took the room of the checkpoints

A model that tested 0.3 found it: `room_for_four`, `verdict_fills_the_store`, `finished_shots_leave_raw_state`. Stores with room for four
checkpoints failed every save. Finished shots left raw copies behind.

**Cause.** The initial state, and the real one during test steps, wait uncompressed in the store, and took room until there was none. A
verdict's save holds its test state. The last deletions were still queued when the disk's thread ended.

**Fix.** When a machine is full, rank 0 asks its ranks to move what they have parked into memory, and tries again. A verdict's save
that fails is repeated without the test state. A run waits up to 2 s for its deletions.

**Test.** `RoomTest`, and `Copies.NoSaveFailsForTheRoomThatParkedStatesTake`.

**Cost.** Once its disk has been full, a machine's ranks hold those states in memory for the rest of the run. A verdict that has no room
begins its tier again after a restart.

Parking only where the free room looks ample was the other option. No estimate knows how large the checkpoints and the series will grow.

The first two scripts size their disks by the largest checkpoint. A finished run's is now lossless, so they passed with no fix. I reran them
with the size of a rounded one.
