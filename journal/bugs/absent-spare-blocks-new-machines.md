# One absent spare kept wiped machines from starting

A model that tested 0.5 (stress) found it. Script: `one_absent_member_blocks_new_machines`.

**How it showed.** After a 75, 7 of 12 disks were wiped and a spare was down. The 11 ended with 70.

**Cause.** A wiped member may vote once most others have told it the last round, or if nobody remembers any. Neither held.

**An attempt that failed.** If the last job that anyone remembered had ended, a first start's rule applied. The script passed, but a model that tested the change lost saved steps in two ways.
In `wiped_members_outvote_a_stopped_run`, the absent members held all pieces, and the rest began afresh. In `old_disk_lets_wiped_members_outvote_a_run`, the remembered job was not the last, so even its spares could not be done without.
It was undone.

**Fix.** That rule now holds [only with an archive](../starts-with-absent-members.md).

**Test.** `Voting.EvenAfterAJobsEndWipedMembersDoNotOutvoteAnAbsentOne` keeps the attempt from coming back.
