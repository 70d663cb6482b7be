# Third copies took the room of second ones

**Found** by a model tester: `third_copies_take_the_room_of_second_ones`, in 7 of 7 runs. 0.7 loses the shot too.

**How it showed.** A job mended a finished shot behind its steps, on slow disks that were nearly full. It gave 75 with eight large third copies, while other pieces of the result had one copy. One more lost machine took the shot.

**Causes.** The first guess, that `copy_pieces` dropped a piece whose copy had failed, was one of four.

- A wave mixed second and third copies, if the links of the former were busy.
- A piece that found no room was never tried again, though a save had freed some. Nor did any run give up an extra copy for it.
- A save that lacked room undid the whole of a repair, and the repair then began again at once, with third copies.
- The run's own kept arrays never gave up theirs.

**Fix.** See [who gets the room](../who-gets-the-room.md).

**Test.** `Behind.NoPieceLacksASecondCopyForWhichThereIsRoom`, on 32 seeded sets of disks.
