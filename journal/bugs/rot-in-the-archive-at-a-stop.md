# A stop gave 75 over damaged files in its archive

**Found by.** A model that tested 0.5 (leads): `stop_gives_75_over_rot_in_the_archive`.

**How it showed.** Bits flipped in old parts. After the stop and the wipe, frames were lost.

**Cause.** A drain reads only some old sets again, and a stop's drain was like any other.

**Fix.** A stop reads them all, as a run's end does.

**Test.** `test_a_stop_reads_every_old_file_of_its_archive`.

**Cost.** A stop reads the whole archived checkpoint once, with its frames. The wall-time limit's margin has to cover that.
