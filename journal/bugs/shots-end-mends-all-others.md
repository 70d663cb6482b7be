# A shot's end mended all other shots, and heard no stop

**Found by** a model tester, in the first form of [mending behind the steps](../mending-behind-the-steps.md): `reopened_shot_holds_up_every_restart` and `stop_is_not_heard_while_a_shot_mends_the_others`. No release has the second.

**Cause.** Any run's end might be the job's, so it waited for all copies. A restart that opens its finished shots again ends one before it takes a step.

**Fix.** A run that has taken no step leaves the others to a later run, or else to `MPI_Finalize`. Any run's wait hears a stop, and then gives 75, since 0 would say that no job need follow. So does the turn in `MPI_Finalize`, which at first gave 0 (`stop_in_the_last_turn_gives_0`) and ignored the wall-time limit (`last_turn_ignores_the_wall_time`). It hears both only between two runs' repairs.

**Test.** `test_a_reopened_shot_leaves_the_others_to_the_jobs_end`.
