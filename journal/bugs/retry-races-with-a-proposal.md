# One fault cost two restarts

Seed 7665 of the membership simulation found it.

**How it showed.** Ranks were started, and stopped again 0.2 s later with no cause.

**Cause.** The leader's wait for an absent holder ended just as another member's patience with the round did.

**Fix.** A round is not tried again during that wait, nor for one timeout after it. The first fix gave that time only to a proposal that had arrived, and seed 8921 failed with one in flight.

**Test.** `membership_schedules/7665` and `/8921`.

**Cost, and what is left.** A vote that fails then delays the next round by up to that timeout.
