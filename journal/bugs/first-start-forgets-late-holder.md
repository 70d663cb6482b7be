# Empty disks began at step 0 while the holder was late

Script: `first_start_forgets_late_holder`. Found by a model that tested 0.5 (operator).

**How it showed.** Under a new list of members, the only old machine came up 12 s late. The job began afresh, though step 20,092 was saved.

**Cause.** A first start did without absent members after four timeouts.

**Fix.** They get the whole `--wait`. Empty disks cannot tell a new job from a new list, so nothing shorter is safe.

**Test.** `Voting.ASpareReplacesAMemberThatIsDownAtTheFirstStart`, which had demanded the early start.

**Cost.** A first start with a member down takes 120 s, where it took 20.
