# Third copies take the room of second ones

**Found** by a model tester: `third_copies_take_the_room_of_second_ones`, in 7 of 7 runs. 42026222 loses the shot too. **It is open, and no fix has been tried.**

**How it shows.** A job mends a finished shot behind its steps, on slow disks that are nearly full. It gives 75 with eight large third copies, while other pieces of the result have one copy. One more lost machine takes the shot.

**Cause,** only by reading. `OtherRuns::copy_pieces` drops a piece whose copy has failed, and later waves spend the room that is freed on third copies.
