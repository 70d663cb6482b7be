# Blame missed sick machines, and the job gave up

A model that tested 0.3 found it. Scripts: `sick_rack`, `hang_follows_machine`, `far_cut_in_own_mpi`,
`broken_spare_at_a_later_start`.

**How it showed.** Each job ended with sound machines enough to finish it: after 23 restarts with a sick rack, after stalls on the
same machines, or on a broken spare.

**Cause.** A failure named only the machine whose report won, and the next one cleared it. A stall inside a `Run` named nobody and
probed no link. Every machine of a job's first start counted as proven.

**Fix.** A failure names every machine whose ranks failed, if they are few, and suspects stay until there is progress. A stall
names the few machines with a rank that awaits no peer, and all links are probed from a third of `--stall-timeout` on. At a first
start, those with the newest pieces are the proven.

**Test.** `Seats.ASickRackIsReplacedAtOnce`, `AMachineThatHoldsUpEveryStepIsReplaced`,
`ACutBetweenFarMembersIsFoundEvenIfTheRanksNameNoPeer` and `ASickSpareIsNotProvenByBeingInAJobsFirstStart`.

**Cost.** A sound machine whose ranks fail with a sick peer's, twice in a row, is drained with it.

**What was left.** [three_sick_in_turn.md](three_sick_in_turn.md).
