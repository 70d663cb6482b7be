# A majority gave up while machines kept booting

A model tester wrote `machines_booting_in_turn_never_vote`. After a power cut, machines came up 2 s apart for longer than `--wait`. The early ones exited with "no majority", though 19 of 26 were up.

**Cause.** A round closes only once its roll call has stood still, and the wait ran on meanwhile.

**Fix.** Once a majority has answered, `--wait` counts from the last time that more members were present than ever in this wait. So the job starts when the boots pause, with all who are there.
Our first try renewed `job_seen_` itself. That also moved the wait for absent holders, and seed 8921 of `membership_schedules` then took two restarts for one fault.

**Test.** `Voting.AMajorityOutlastsTheWaitWhileMembersKeepBooting`.
