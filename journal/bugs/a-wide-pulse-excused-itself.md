# A wide pulse excused itself, and a narrow one's round-off was refused

**Found by.** A model tester: `wider_pulse_moves_unseen_on_other_ranks` and `round_off_in_a_narrow_pulse_is_refused`.

**How it showed.** On other ranks, a finished run gave its old result with exit code 0 after a faint pulse had moved. And a sound `float` program's resume gave 64.

**Cause.** Sums over many nodes were held to the change that an eighth of the array had. A wide pulse reaches that many, and a narrow pulse's round-off does not.

**Fix.** [The store keeps a rounded copy of the initial state](../a-copy-of-the-start.md), and each node is held to its own slope.

**Tests.** `test_round_off_and_a_moved_pulse_are_told_apart_on_other_boxes`, and `test_so_they_are_along_each_axis_and_on_boxes_of_one_plane`.
