# Idle members' turns used up the job's failures

A model tester wrote `idle_members_use_up_the_failures`. With one rank a machine, each idle member with an old disk forced a restart to show its pieces, and each counted as a lost machine.

**Cause.** `count_failure` charged every restart.

**Fix.** It charges nothing when an idle member asks for its turn. Each member asks only a few times, so that is bounded.
The restarts themselves remain. We did not stop members with old pieces from asking, since a kept array's pieces are as old as its `keep`.

**Test.** `Seats.TheTurnsOfIdleHoldersAreNoFailures`.
