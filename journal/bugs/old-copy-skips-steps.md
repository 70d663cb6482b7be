# An old copy of a folder skipped its original's steps

**How it showed.** A folder was copied at step 10, and the original went on to step 20. The copy then resumed at 20 and ended with 0, without the files that the bodies of steps 11 to 20 had written.

**Cause.** A mark led to a run, and a start took that run's newest checkpoint. Nothing asked whether the folder had been there for it.

**Fix.** A run with a body is refused, before any claim or branch, if the checkpoint is past the folder's mark and one of these holds:

| Test | What it finds |
| --- | --- |
| The inode note shows a copy | Also a copy that was made while the job ran, which has that start's claim |
| The start that saved the checkpoint never claimed this folder | A backup that was put back and got its old inode, and an original whose store a copy has taken |

A mark that is merely behind proves nothing, since a kill can come between a commit and its mark. Where each machine has its own folder, only the leader of that start is asked, and only if its store has that start's claim.
The launcher's own restarts are exempt.

| Option | Verdict |
| --- | --- |
| Branch from the checkpoint that the mark names | It is deleted two saves later |
| Take all steps again | A restored backup would lose its run unasked, and a body that appends would write its lines twice |
| Let a fingerprint pass | It says that the problem is the same, and not that the files are needless |
| **Refuse, and name the other folder and `SBX_ACCEPT_GAP=1`** | Chosen. Neither way on deletes anything |

**Cost.** A copy whose bodies write no file is refused too, since sbx does not see what a body does. So is a folder that was moved to another file system after a kill between a commit and its mark.

**Not covered.** A backup that was made during the last start, and is put back with its old inode, looks just like that kill.
