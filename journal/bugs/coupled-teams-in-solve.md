# Teams that are coupled in their steps resume apart

A model that tested 0.5 (leads) found `coupled_teams_in_solve_resume_apart`. The program leaves `join_job` out, and after one kill it hangs. It is still open.

**Cause.** A run with no body is not asked for its word that the teams are independent, though a step can send messages too.

**What was tried.** Asking every stored run on a part of the ranks refused that program. It also refused every plain survey without `join_job`, which earlier releases ran and four fault tests cover. So it was undone.
