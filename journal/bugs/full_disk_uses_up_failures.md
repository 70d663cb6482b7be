# A full disk used up a job's failures while another machine was away

A model that tested 0.4 saw it once in a recorded load. Another showed it with three nodes, one with a full disk, and one away for 30 s.

**How it showed.** The job was started five times on the other two, and ended with 70 before the third was back.

**Cause.** A drained machine is seated if the job needs it for its copies, and that try came at once.

**Fix.** If it has blamed itself twice and a member is absent, each further try waits half of `--wait` for that member.

**Test.** `Seats.AJobThatNeedsAnUnfitMachineWaitsForAnAbsentOne`.

**Cost.** If the absent one never returns, the job ends some minutes later.
