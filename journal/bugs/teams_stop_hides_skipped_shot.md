# A team's stop gave up the disks that alone held a skipped shot

A model that tested 0.4 under load found it. Script: `teams_stop_hides_skipped_shot`.

**How it showed.** Two teams of ranks took shots side by side. The archive was full as one shot ended, and a later start skipped that shot. A stop then exited with 75, the disks were wiped, and its result was gone.

**Cause.** Only a run on all the job's ranks looked for other runs that are not archived, since another team may be archiving just then.

**Fix.** A team looks too, at the runs whose last start has ended.

**Test.** `test_a_stop_of_a_team_needs_its_skipped_run_archived`. **Cost.** A team's stop lists the other runs in its stores.

**Not covered.** Under plain `mpirun`, a team sees only its own machines' stores. If no run of this start is on a skipped shot's machines, nobody looks there. That was not run.
