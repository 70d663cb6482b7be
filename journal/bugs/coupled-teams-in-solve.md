# Teams that were coupled in their steps resumed apart

A model that tested 0.5 (leads) found `coupled_teams_in_solve_resume_apart`. After one kill, the job hung.

**Cause.** A run with no body was not asked for its word that the teams are independent, though a step can send messages too.

**Fix.** Every stored run on a part of the ranks is asked, as the manual says.

**Test.** `Independence.SoDoesARunWithNoBody`. **Cost.** A program that left `join_job` out must add it.
