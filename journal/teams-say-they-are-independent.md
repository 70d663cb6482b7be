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

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Teams must be independent

After a failure each team resumes from its own checkpoint, so two teams may resume at different steps. If they exchange values while they step, the answer is then wrong, and sbx cannot see that.
`independent` is your word that they don't. They may still combine their results after their runs have finished.

Without that word, a run with a store on a part of the job's ranks is refused at its first step, with 64. That holds under any launcher, for a held loop, a loop on `end_step`, and `solve` with an `after_step`. Two kinds of run need no word:

- `solve` with no `after_step`.
- A run that takes turns with a run on all the job's ranks. Use this for teams that are coupled. Begin the run on all ranks first.

### Teams and lost machines

A run keeps its pieces on its own ranks' machines, and reads no other machine's store. After a machine is lost, the ranks are spread anew. A team may then land on machines that lack its shot's pieces,
and the job ends with 64, `no checkpoint can be read`, though other teams' machines have them. So does a shot that is dealt to another team before it has finished.

Give each shot an archive, from which any team can resume it. Without one, bring the machine back, or give that shot a new folder, and it starts from step 0. A team that has a rank on every machine is not affected.
