# A stop was not heard in a wait, and a loop on end_step passed its limit

A model that tested under load found both.

| Script | Cause | Fix |
| --- | --- | --- |
| `stop_unheard_in_wait` | The wait for absent machines slept to its end, and the start then exited with 64 | Rank 0 looks for a signal and at the limit ten times a second. It gives 75, or 70 if the run has an archive, since that lacks what the absent machines hold |
| `wall_time_long_steps` | Such a loop's commit waits for one more step, which the margin left out | The margin has that step |

**Test.** `test_a_stop_ends_the_wait_for_absent_machines`, and `test_wall_time.py` for the margin.

**Not covered.** In that wait, a signal must reach rank 0.
