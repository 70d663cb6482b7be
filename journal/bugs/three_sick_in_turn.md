# Three sick machines in turn ended a job with six sound ones

A model that tested 0.3 found it. Script: `three_sick_in_turn`.

**How it showed.** Rank 0 crashed twice on each of two machines and once on a third, and the job gave up.

**Cause.** Each machine got two of the rank's five tries.

**Fix.** Only the first does. The same five tries now reach a fourth machine. Some count must end the job, since a bug that follows a rank
looks the same; `--max-failures` raises it.

**Test.** `Seats.ARankThatFindsThreeSickMachinesInTurnGetsAFourth`.

**Cost.** A bug in one rank drains one more sound machine before the job ends.
