# A refused start tied its folder's name to another's store

A model found it while testing the work on surveys, with `refused_copy_keeps_the_name` and `new_folder_tighter_snapshots`.

**How it showed.** A copy of a shot's folder was rightly refused. After `rm -rf`, that name was refused for good. And a run that asked for
tighter snapshots was refused in every new folder.

**Cause.** The first look at the stores wrote the link, before any check. The visit did not look at the bounds of series, or at whether the state could be read.

**Fix.** The ranks only enter the store, and the link is written at the first save or at the end. The visit asks each open series whether it accepts the frames,
reads the pieces, and books what the restore would round.

**Cost.** A start that fails before its first save compares again. A series that is opened only after `begin` is still refused, though its folder's name stays free.

**Tests.** `test_a_refused_copy_keeps_no_name`, `test_a_store_that_does_not_suit_hides_no_other` and `test_a_store_that_cannot_be_read_is_not_followed`, in `test_following.py`.
