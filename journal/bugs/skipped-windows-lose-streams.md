# A finished window's stream was lost with its machine

Script: `skipped_windows_lose_their_streams`. Found by a model that tested 0.5 (loops).

**How it showed.** With a folder on each machine, rank 0's was lost in the third window. The job gave 0, and the first window's movie was on no machine.

**Cause.** Only a run that is opened again writes its file from the stores, and the loop of windows skips those that have finished.

**Fix.** As a run in turn ends, its file is copied to two machines that do not see rank 0's folder. To write it again without the program would need its header and trailer stored, and could not tell a lost file from one that its user has removed.

**Test.** `test_two_other_disks_get_the_file`.

**Cost.** Two more copies over the links, and on the disks, unless the folder is shared. A lost copy is not replaced.
