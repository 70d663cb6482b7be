# A run cannot read pieces on machines where it has no rank

Models that tested 0.4 found these. Scripts: `fewer_ranks_than_machines`, `shots_dealt_to_other_teams`. Neither is mended.

**How it shows.** A resume on two ranks of six machines, or of a shot that a restart deals to another team, exits with 64. Nothing is deleted,
and a start with the old ranks resumes.

**Cause.** A store is read only by a rank of the run, since MPI is the only transport and a run has only its own communicator.

A model weighed these designs, and built none.

| Design | What stands in its way |
| --- | --- |
| Nodes serve their stores' files | A second transport for the whole state, with its own fencing and checks. It would mend both |
| One seat stays and gathers the pieces, while the holders take turns | A restore would have to copy parts of a checkpoint that it cannot yet read. One disk needs room for all of it |
| The launcher swaps the teams' machines | It knows neither the teams nor which run waits, and two shots may need the same machines |

## A lost machine does it too

Four teams of `rank % 4` ran on four machines, and one machine died. The ranks were spread anew, a team landed on machines with none of its pieces, and the job ended with 64 (`teams_lose_one_machine`).
It is not mended: a run's protocol has only its own ranks, and the other teams' are busy with runs of their own. With an archive for each shot the same job ended with 0. The manual and the refusal now say so.
