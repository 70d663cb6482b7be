# Two scenarios of the fault campaign failed by races of their own

The campaign showed both on a host with a load of about 90. The answers were right.

| Scenario | What happened | The change |
| --- | --- | --- |
| `two_jobs_race/1` | "Two processes ran as rank 0 of start 1". A start compares a store before it claims it, and those test steps carry the number that it expects. Its rival took that number first | The checker tells starts apart by the number that each process ended with. Two processes that both keep one number still fail, and the test steps' blocks are still checked |
| `survey_killed_again_and_again/side_by_side/mpirun` | "The job ended before shot1-70". Only the first team was held in the first start. The second finished its shot, so no later start came to the moments that the scenario waits for | The second team is held at its step 50 too. Every kill still comes where it did |

Manifest 6 also broke the checker's own parser, which refused versions over 4. It reads only the fields that all of them share.
