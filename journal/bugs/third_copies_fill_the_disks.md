# The frames' extra copies filled the disks

A model found it while testing the fixes: `third_copies_fill_the_disks`. A store of 0.3 on disks that were three quarters full could take no
more steps. [The fix that gave frames a third copy](frames_lack_copies.md) had caused it.

**Cause.** The restart wrote third copies until no byte was left. They were optional when they were written, but nothing ever took them
back.

**Fix.** If a required copy or a record finds the disks full, frames drop to their least for the rest of the start. Rank 0 reads every copy
of each piece, has a surplus one deleted, and tries the write again. A repair makes the required copies before the extra ones.

**Test.** `Copies.ExtraCopiesOfFramesGiveWayToTheSaves`.

**Cost.** On such disks, two lost machines may take frames again, which a warning says. Each start fills the room with third copies, and
then reads the frames once to shed them.

A reserve of free room was the other option. It would stop the restart's copies in time, but a series that grows would still fill the disks
sooner than in 0.3.

The same tester read that an old series got its third copies even if the program asked for two, since the store does not say so. The restart
now takes the number from each series that is open by then (`test_a_restart_gives_old_frames_only_the_copies_that_the_program_asks_for`).
One that is opened later still gets them, and they are shed like any others.
