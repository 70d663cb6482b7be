# An old copy of a folder skipped its original's steps

**How it showed.** A folder was copied at step 10, and the original went on to step 20. The copy then resumed at 20 and ended with 0, without the files that the bodies of steps 11 to 20 had written.

**Cause.** A mark led to a run, and a start took that run's newest checkpoint. Nothing asked whether the folder had been there for it.

**First fix, which was not enough.** The mark follows the commit, so a mark that is behind may only mean a kill in between. sbx therefore refused only on a second sign:
another inode, or a start that had never claimed the folder. Two backups gave neither, and ended with 0 without the later steps' files: one made during the last start and put back in place, and one made without `.sbx`.

**Fix.** A run with a body writes `reached` in its folder *before* the manifest of each save. So a folder that was there for a checkpoint's steps is never behind it, wherever a kill comes.
Any folder that is behind is refused, before any claim or branch, whether it has a mark or not. The launcher's own restarts are exempt. The tests of inodes and missed starts no longer decide that.

Moving the mark itself before the commit does not work. A mark also says that a checkpoint *exists*, and a start that cannot find it refuses to begin afresh. A kill in the first save would then block the run for good.

Two kinds of folder are behind and still go on, and each is told in the log:

| Folder | Why |
| --- | --- |
| It has no mark, and no file at any depth | This is `run-$JOB_ID` with a fingerprint. It holds no part of the output that could pass for the whole. A backup of no files is the same, bit for bit |
| Each machine has its own, and the last leader is away or has lost its disk | No other folder was ever marked. To refuse would end a survey at the loss of one machine |

At first that second line was missing in a launcher's own restart, which is when a leader is mostly lost, and when an earlier leader came back. It now comes whenever rank 0's folder is behind.

| Option | Verdict |
| --- | --- |
| Branch from the checkpoint that the mark names | It is deleted two saves later |
| Take all steps again | A restored backup would lose its run unasked, and a body that appends would write its lines twice |
| Let a fingerprint pass | It says that the problem is the same, and not that the files are needless |
| **Refuse, and name the other folder and `SBX_ACCEPT_GAP=1`** | Chosen. Neither way on deletes anything |

**Cost.** One more small synced write for each save, side by side with the pieces. The save waits for it on a slow disk too, unless gaps are accepted, since a kill would otherwise get a sound folder refused. The steps do not wait.
A copy whose bodies write no file is refused too, since sbx does not see what a body does.
So is a new folder that holds only a log. So is a folder whose disk refused both writes of the last save, or that an earlier release left by a kill between a commit and its mark.

## A copy that is taken while the job runs

`cp` may take the files at one time and `.sbx` at a later one. This was first thought to be out of sight, since its bytes are those of a whole copy whose user has removed some frames.
But a refusal with a way on harms neither, and a copy can be told from its original.

`reached` now lists the folder's files, with their sizes and times. The list is made once every rank has ended the step's body. It is tested only in a copy, and only until that has been accepted once.
So a user or a body may remove files from a folder in use.

| Question | Test | What lost |
| --- | --- | --- |
| Is it a copy? | The change time of `.sbx/stamp`, which no tool can set | The inode number, which a disk may give again to a folder that is removed and put back |
| Is a file stale? | It is missing, older or shorter. `cp -a` keeps the old time, and `cp -r` gives the time of the copy, which is also before the later write | Names and sizes alone miss a file that is overwritten. Checksums would read all output again at each save, and the steps change the files after it |
| May a newer file be shorter? | Only if the copy has kept its times, which the stamp shows | To refuse all would refuse a copy whose log was begun anew |

A save waits for the list, though the steps do not. For a tiny state, on the local disk of a busy host, the median of ten saves took 14 ms with no file, 18 ms with 1,000, and 0.51 s with 50,000 (at worst 0.89 s).
A network disk was not measured. Runs with no body make no list, and neither does `sbx-wave`.

A whole copy that has lost a listed file before its first start is refused too. `SBX_ACCEPT_GAP=1` lets it go on.
Stores inside the folder were exempt from the test of `reached`, since they were copied with it. They too can be copied later than the rest, so now they are exempt only if `.sbx` is gone.

**What no test can see.** A file is overwritten at its old size, the folder is copied during the run, and the file's time is then lost, as by a `cp -r` of that copy.
Take a sound job that is killed just after a save, and after its next body has put the earlier bytes back in that file. A `cp -r` of its folder has the same bytes and the same times. The script is `copy_of_a_torn_copy`.

**What the bytes can show.** That sound job is rare, and a refusal costs it only `SBX_ACCEPT_GAP=1`. So `reached` now keeps the checksums that each changed file had at the last 64 saves.
A copy that has lost its times is refused if a file has one of the earlier ones. That mends the script, and `test_a_copy_that_took_its_files_before_the_last_save_is_refused` tests it.
A file that was copied in a state which no save saw still passes. To refuse every file that differs would refuse a `cp -r` of any job that was killed, or that writes its result after its last save.
Each save reads up to 16 MiB of new or grown files, and 256 MiB of overwritten ones. The time was not measured.
A model that tested this (archives) wrote that sound job, `copy_refused_for_a_status_file`. [The original now vouches for it](copy-refused-for-a-status-file.md).

## Since 0.7

**An empty folder.** A purge took the folder, and the same command ended with 0 and two of six files. The manifest now says whether the folder had any file at a save, and an empty folder is then refused like an old copy.

| Option | Verdict |
| --- | --- |
| Refuse every empty folder of a run with a body | It refuses a body that only sums, and it ended a launcher's restart |
| Start over | A chain of new folders would never end |
| **Refuse if the steps are known to have left files** | Chosen. A chain that needs none of them sets `SBX_ACCEPT_GAP=1` |

A shared folder that is emptied looks like rank 0's own on a new machine, which is let through. So the manifest also says whether the folder was shared.
A log in the folder counts as a file. A launcher's restart from its own job's checkpoint is exempt only if no file is known.

**A copy without its times** must now have the bytes of the last save, unless its original vouches for it. Before, only the bytes of an earlier save were refused. A file too large for a save to read needs the original too, and is refused without it.
Reading such files at each save was the other way. It would read all of a run's output once more, while the next steps change it, to spare one `cp -a`.

**A folder on each machine.** A lost machine took its files, and the job ended with 0. For rank 0's machine the log said so. For the others nothing did, since only rank 0's folder was listed.
Now each machine looks at its own folder in each save, beside the pieces, and the manifest names those that have a written file. A start must find each such machine's note of that step in one of its folders, and that of the first machine in rank 0's.

| Option | Verdict |
| --- | --- |
| Copy the files to other machines, as streams are | sbx cannot know when a file is whole, nor what a restart should do with one that is appended to. That is what a stream declares |
| Take the steps again | The machines that are left would write their lines twice |
| Refuse if the lost folder had any file | An input that was staged on each machine would end a job at its first loss |
| **Refuse if it had a file that is no older than the run's first start there** | Chosen. The time is that of a note in the same folder, so no two clocks meet |

A model that tested this staged its input anew at each start, and was refused at the first loss after a resume. So a note that has no line yet now gets the time of each start.
It also wrote through a mapping whose pages were dirty before the run opened, which changes no time. A file that any process on the machine has mapped for writing at the start now counts as written. Ranks in containers that cannot see each other's processes would hide it.
That refused a job which only read its input by `np.memmap`, whose default mode allows writes. So on ext4 and XFS the start syncs such a file, after which a write faults and sets the time. Elsewhere it still counts as written: tmpfs never cleans a page, and I could test no other.

The note says "step and machine", and any folder may hold it. So a user can copy a dead machine's folder to its spare. A shared folder costs no new round, nor does a run with no body.
At first the spare's later saves named no writer, since the copied files were older than its start. Its loss then gave 0 again, and so did that of a machine on which the run had begun alone. Now the start that finds a writer's note makes that folder's machine a writer. Marking every folder that has a copy was simpler, but would end a job at any loss once a script had staged the folder everywhere.
A machine whose disk fails in the very first save that would have found a file is not named. Its program's own writes have then failed too, or did so soon after.

**Tests.** `tests/checkpoint/test_chains_of_folders.py`.
