# Which machines get ranks

## The problem

Two jobs that could go on did not.

- Three machines, one drained, and then another dies. One machine was seated, and its ranks refused to keep two copies: exit 64.
- Four machines, one drained, and then a link is cut between two others. Both ends were seated again and again.

Both came from one line, which seated at least half of the members, unless the missing ones had never made progress, when it
seated at least one. The half had been meant to stop a job from shrinking, and the exception was added for broken spares.
Neither knew what the ranks need. The simulation missed both, since its program ran on one machine and used one link in a step.

## The rule

Sort the members that answered by their claim. Take the first set of `copies` of them with no cut inside it. Add those that are
not drained and reach all that were taken, up to the job's size. If there is no such set, propose nothing.

| Choice | Options, and why |
| --- | --- |
| Where `copies` comes from | A launcher option would repeat the program's, and could disagree with it. A fixed 2 is wrong for 1 and for 3. So the ranks write it on their page, and each node gives it in the roll call. Until then it is 2 |
| Nodes that were all restarted, and seat too few | Storing it with the votes would outlive an edit of the program. So they learn it from the refusal, which costs one start |
| Too few machines | It ended with 64, as if the input were bad. Now the nodes wait as they do for a majority, so a reboot does not end a job with three copies on three machines |
| The first set | A greedy pick can take a member that blocks two others. Going back is a few lines, and at most `copies` deep. A test compares it with all subsets of 3,000 random graphs |
| Which end of a cut stays | Sorting by the number of cuts would give both seats to spares, and both copies of a piece could leave. So one end is blamed: the one with more cuts, or else the worse claim |

## What the tests found

The new schedule drains machines, kills others and cuts links for good, but spares as many as there are copies.

- It first asked only that the job finish, and a planted bug that ignores cuts passed all 3,000 seeds: two failures drain
  one end anyway. It now allows one restart for each fault, and seed 5 catches that bug.
- With the seating mended, the real job with the cut finished, yet its idle node waited 120 s. It believes a finish on the word of
  most active neighbours, and could hear one of two. A node that answered the view's roll call now leaves the silent ones
  out of that count. The schedule demands exit 0 of every node that reaches an active neighbour.
- The survey schedule expected a job of two machines to finish on one. Its program now keeps one copy there, and two elsewhere.

## What is left

A node in a job of over 20 members watches only some links. A cut to a spare may be found only once that spare has ranks.

## Two drained machines for one seat

Of three machines, one was drained but well again, and another's disk filled. Both were then drained, the copies needed one, and the one that had run more lately won each time. That was the full one, so the job gave up within seconds.
Among drained machines, the one that the last failure named now comes last, so they get their tries in turn. My first try made that only a tie-break, and changed nothing:
the sound machine had been out while the job made progress, and so was no longer proven. The last try without the spares keeps its order.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The job goes on

| What happened | What sbx does |
| --- | --- |
| A machine dies, or is paused or cut off for over 5 s | Restarts from the last checkpoint, on a spare or the survivors. The results are written on rank 0's new machine |
| It returns | Takes it back at the next checkpoint, if the job is short of machines and that pays |
| Over half of the members are idle, and the machines with ranks lose touch with them for 15 s | Ends those ranks, unless they are stopping, since the others will start new ones. It goes on wherever there is a majority |
| Two machines cannot reach each other | Restarts without one, once the ranks are stuck for 10 s. While the cut lasts, the two never both get ranks |
| A firewall stops a machine's ranks, and not its node | Restarts without it after `--stall-timeout`, if MPI uses TCP on the members' addresses |
| A rank crashes, is killed or hangs | Restarts all ranks |
| The ranks get stuck before a `Run`, or between two | Restarts all ranks. If the cause is a cut link or one machine, a spare steps in |
| Fewer machines are left than `checkpoint_copies`, in the job or in one of its `Run`s | Waits up to 120 s for one to return |
| The spares cannot run the program, or lack its input | Goes on with the machines that can |
| The run needs pieces that an idle machine holds | Restarts with ranks on that machine, as soon as its links allow. If there are more holders than ranks, each gets a turn, and those with the newest pieces then get the seats |
| Every machine that had ranks is gone | Waits 25 s for one of them, before it starts on the rest |
| A node comes back with the store of an earlier attempt | Restarts once, and ignores how that attempt ended |
| A disk is full, failing, slow or hung | Puts its copies elsewhere. A node that cannot sync its vote is left out of the next restart |
| A bit of the state flips | Restarts from the last checkpoint, if [the energy or a checksum shows it](../docs/accuracy.md#damaged-memory). A machine whose array has changed by itself is named, and counts as a suspect |
| Both copies of a piece are lost | Waits 20 s for absent machines, then takes the checkpoint before |
