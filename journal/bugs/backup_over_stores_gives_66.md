# A backup that was unpacked over the stores of `sbx node` gave 66

A model that tested 0.4 found it. Script: `backup_over_stores_gives_66`.

**How it showed.** The stores were backed up, the job was given twice more, and the backup was unpacked over them. The next start ended with "start 3 of this job has been replaced by start 5".

**Cause.** The backup put the old `node.votes` back, so the nodes voted a round below the one in the rosters. Ranks rightly take that for a sign that they have been replaced.

**Fix.** A node that finds two folders in a run's `checkpoints`, which only a backup leaves, promises at least the highest start in its store. To promise more is always safe.
Doing so at every start would let a node that rejoins outbid a running job, since a start's number can be above its vote.

**Test.** `VoteFile.FromABackupIsNotBehindTheStartsInItsStore`. **Cost.** A node lists each run's folder once.

**What is left.** If every run in the backup has not been started since, and only newer runs have, there is no second folder. Those still need `SBX_FORCE_START`.
