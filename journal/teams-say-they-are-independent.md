# Teams say that they are independent

**The problem.** A migration had its source field on two ranks and its receiver field on two others, and summed their product between the steps (`runs_in_turn_on_other_ranks`).
After a kill, each pair resumed its own checkpoint. The image was wrong, and the exit code was 0. The manual warned of it.

| Option | Why not, or why |
| --- | --- |
| Watch the program's MPI calls for traffic between teams | It needs the profiling interface, misses files and shared memory, and cannot tell a shot's number from a field |
| Resume all teams at one step | They have no communicator in common, and independent shots have no common step |
| **Refuse until the program says that its teams are independent** | One line, and it fails at the first step of the first start, not after a failure |

Coupled teams have a way on: a run on all the ranks, stepped in turn with them, gives them one cut.

**When it is judged.** Two runs are partners only once both have been stepped. So a run with no wider one open is refused at its first step. One that has a wider run beside it gets until its first save or its `finish` to become the partner of a run on all ranks.
To exempt every run beside an open one on all ranks would be simpler, but would pass coupled teams inside an inversion's outer run (`AnOpenRunOnAllRanksIsNoPartner`).

**Loops on `end_step` count.** The first design covered only held loops and `after_step`. But a program that owns its loop can exchange values between two calls just as well, and resumes just as wrongly.
The cost is the line in programs that use a part of their ranks for a single run.

**What stays the program's word.** That the teams are independent, and that the step of a `solve` with no `after_step` does not talk to another team.
