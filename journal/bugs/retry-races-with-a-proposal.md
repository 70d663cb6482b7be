# One fault cost two restarts

Seed 7665 of the membership simulation found it.

**How it showed.** Ranks were started, and stopped again 0.2 s later with no cause.

**Cause.** The leader's wait for an absent holder ended just as another member's patience with the round did.

**Fix.** A proposal gets one timeout before its round is tried again.

**Test.** `membership_schedules/7665`.

**Cost, and what is left.** A late proposal that fails delays the next round by up to that timeout.
