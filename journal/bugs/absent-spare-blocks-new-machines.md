# One absent spare kept wiped machines from starting

A model that tested 0.5 (stress) found it. Script: `one_absent_member_blocks_new_machines`.

**How it showed.** After a 75, 7 of 12 disks were wiped and a spare was down. The 11 ended with 70.

**Cause.** A wiped member may vote once most others have told it the last round, or if nobody remembers any. Neither held.

**Fix.** If the last job that anyone remembers has ended, a first start's rule applies: few may be absent, and they get the whole wait. A later job would have left its vote with at least two of those present, unless they were wiped, which is the first start's risk too.

**Test.** `Voting.OnceAJobHasEndedWipedMembersStartTheNextWithoutASpare`.

**Cost, and what is left.** Such a start takes `--wait`. In the middle of a job, most members must still remember it.
