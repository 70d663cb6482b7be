# Idle nodes reported another job's finish, or missed their own

A model that tested 0.3 found it. Scripts: `idle_node_exits_0`, `spare_misses_the_finish`.

**How it showed.** A sleeper from a finished job woke among 23 new nodes whose program always failed, and 10 of them exited with
0. And a spare that was started again while only rank 0 still worked exited with 70.

**Cause.** An idle node with no active neighbour trusted any ending that it had voted for. One with active neighbours needed most
of them to have known it before their own ranks ended.

**Fix.** Two things are now asked apart. Most active neighbours must say that their ranks finished. And the job must have been
unfinished in this node's life: one neighbour knew it by then, or, if some active members are not its neighbours, it saw that job
run.

**Test.** `Endings.IdleNodesFarFromAnyRanksDoNotReportASleepersFinish` and
`Endings.ASpareThatRejoinsWhileOnlyRank0StillWorksSeesTheFinish`.

**What lost.** Passing the age of the finish from node to node would be exact, but the clock of a suspended machine stands still.

**What is left.** With no active neighbour, a sleeper that wakes with its ranks still up can pass for the job itself, if the
stores were wiped and the command is the same.
