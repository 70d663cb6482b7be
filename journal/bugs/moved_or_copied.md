# A moved folder and a copy could not be told apart

A model read the first case in the code, and a model that tested 0.4 found the second (`moved_folder_loses_its_archive`).

| How it showed | Cause |
| --- | --- |
| After `cp -r out copy` and `mv out old`, more steps in `copy` replaced the result of `old` | A folder whose original was not at its old name passed for moved |
| After `mv out shot7`, a lower tolerance was never archived, and a stop gave 70. So was a copy with the archive inside | A folder that seemed moved got a branch if it would start over, for fear that it was a copy. The branch then took its own archive for the original's |

**Fix.** `.sbx` notes its own inode number, which a move keeps and a copy does not. A moved folder gets the store. A copy is treated as a new folder, so it gets a branch unless it is the next job of an unfinished run.
An archive whose real path lies inside the output folder is that folder's own.

| Option | Verdict |
| --- | --- |
| Branch every finished run whose folder has a new name | After a plain `mv` of a survey the stores would hold each shot twice, and `export` would ask which |
| Branch if the request differs | The same command first, and more steps later, would get past it |
| Compare the device too | Its number differs between the hosts of a shared file system |

**Tests.** `test_a_copy_does_not_extend_an_original_that_was_renamed` and `test_a_folder_that_starts_over_under_a_new_name_keeps_its_own_archive`.

**Cost.** One small file. A move to another file system looks like a copy, and leaves the old store's links behind. A folder with no such file follows the old rule until a start has claimed it.

**The old name.** After a move to another file system the old store kept the name, and the next shot there was refused (`name_not_freed_by_far_move`, found by a model that tested the fix).
The branch now frees that name when it gets its own. A renamed original still finds its run by its mark. Test: `test_a_move_to_another_file_system_frees_the_name`.

**On wiped disks.** A copy with no fingerprint that was given its original's archive went on in it, and so replaced all that was left of the original. The note in `.sbx` also has the archive's path,
which tells that archive from a copy of it. Such a start is now refused with 64, and asks for an archive of its own. Reading the original's without writing to it would have given a job that no stop can end with 75.
Test: `test_a_copy_on_wiped_disks_needs_a_copy_of_the_archive`.
