# Membership: Paxos over gossip, not over a tree

## Problem

Up to 1,000 nodes must agree on who runs the ranks, and that the job is over, while any of them dies,
pauses or forgets its disk. None may talk to all others.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not, or why |
| --- | --- |
| Everybody to a leader | 1,000 connections on one one-core machine |
| One tree, repaired after a death | The repair is itself an agreement, and is needed just when things are failing. A cut-off group of neighbours makes its parent try each in turn |
| **Gossip along the chords 1, 2, 4, ... of a ring** | It holds a binomial tree rooted at every node, so there is no parent to lose and any node can lead. Votes are bit sets that merge by union, so loss, delay and repeats need no code |

The price is more messages than a tree's, all under 1 KB at 1,000 nodes. In the simulation:

| Nodes | Neighbours | Start: messages a node | A lost machine | Most contacts, an eighth cut off |
| --- | --- | --- | --- | --- |
| 1,000 | 18 | 167 | 5.6 s | 54 |
| 10,000 | 26 | 236 | 5.7 s | 62 |

The PMIx fence does use a tree, of fan-out 8: its data is large, and a death ends the incarnation anyway.

TCP carries everything. A challenge on each connection makes replays impossible without clocks, and
a refused port gives away a killed node in half a second.

## Decisions

- **A link counts as alive only by echo.** A node that can send but not hear would otherwise answer
  every roll call, be given ranks, and never learn of it.
- **A node's clock stands still while it is paused,** so waking up accuses nobody.
- **Catching up takes direct answers** from half of the others, 32 a heartbeat. Gossip cannot show
  that its news is younger than this node's start without a nonce for each node in every message.
  This is the one case where a node reaches many others. With 128 of 129 machines restarted, the job
  resumed in 17 s, of which 6 s was the ranks' start.
- **Only a side with a majority retries a round,** and idle members accuse nobody. Otherwise a
  returning minority would stop a healthy job.
- **A lost machine counts an eighth of a failure.** Thirty restarts below the highest step must not
  end a job, and a machine that dies at the same step each time must.

## What the tests found

| Found by | Bug | Fix |
| --- | --- | --- |
| The seventh schedule | A node that restarted quickly answered its earlier life's roll call, and started the same incarnation twice | It hears a peer first, and opens a new round. Neighbours also notice a second life in one incarnation |
| 10,000 simulated nodes | Probes for others gave one node 176 contacts (107 at 1,000) | At most 24 probes at a time |
| 128 real machines | **A job on new stores, started the moment that the last had ended on the same ports, heard from nodes that were still leaving and exited 0 without running** | An ending is accepted only by a node that was in that job. So a wiped node that returns in the last moment exits with 70 |
| 3 of some 56,000 schedules | Needless restarts: a late message replaced a newer stamp, and two spares with old disks met each other first | Stamps only grow; a stale round is reopened only after the other neighbours had time to answer |
| Schedule 1713, once those fixes had shifted its timing | Two views won one round. A node with an old disk voted twice, since a cut-off member's stale roll call lacked only its answer and so looked full | A full roll call counts only once all neighbours have spoken, or in a later round; a node also believes any vote of its own that it is shown |

The third is the lesson: the simulation gave the command again on the same stores, never on new ones.

## Forgotten votes

A node that has not caught up may vote when every member is present, and nothing proves that this is
its only vote in that round: the roll call may be an old one.

| Option | Why not, or why |
| --- | --- |
| Always catch up by direct answers | Every node would call on 500 others at the first start of 1,000 |
| Demand all votes when some voter has not caught up | A stale view can still pass for proof that it has, and one death then spoils the round |
| **Let a round be won twice, and make that harmless** | Chosen |

A view is known by its round, its members and a random job id. The argument needs no vote:

1. The PMIx fence takes only parts with its own view's digest, so the ranks of two views never meet.
2. `done` merges only between equal views, and a node adds itself only to the view that it started.
   So "finished" means that every rank of one MPI world exited with 0.
3. A node that learns of a rival view stops its ranks and opens a round. Until then rivals on disjoint
   machines may both run. Each computes the right answer, and the stores fence any that they share.

## Two jobs on the same members

A node that sleeps through its job's end still holds its port, so the next job takes it for a member.
It can bring that job's success, or run that job's command among the new ranks.

| Tried | What the schedules showed |
| --- | --- |
| Accept the ending of a job whose roll call this node answered | Round 1 on new stores is also round 1 of the old job. The new nodes adopted the old view, and then its ending |
| **Accept only a finish that this node saw** | Chosen. A node with ranks needs its own to have finished. An idle one needs a store that was in that job, or most of its active neighbours to say that their ranks finished after they had heard of its life |
| Refuse a member whose command differs | Not built: `--out` may differ between machines |
| **Ignore a member whose command or folder has changed** | Chosen. With the same command and folder the sleeper starts the very ranks that the new node would have |

Four more faults came out of this work:

- A new command that had failed to start was taken for finished at its second try, since its record
  carried the last job's ending.
- A node whose ranks and neighbours had all finished waited for ever for a member that it did not watch.
- Ranks started under a stale view waited for ever for a node that was already done.
- A late message from a spare's earlier life made its neighbours vouch for the wrong one.

Each seed now also runs a schedule in which every disk may forget, or one or two nodes sleep into the
next job. All 100,000 pass, and in 7,106 of them ranks started under two views of one round. With the
old rule planted, the 13th seed has a false finish and the 8th runs two commands as one.

## What is left

See also the later [idle_node_exits_0](bugs/idle_node_exits_0.md) and [sleeper_keeps_environment](bugs/sleeper_keeps_environment.md), which narrow the first and the last.

- An idle node can still report an earlier job's success if it has no active neighbour, which takes over
  20 members with half of them idle. The nodes with ranks then exit with 70. Passing the neighbours' word on
  through idle nodes would narrow this, but an idle sleeper could still vouch, so it was not built.
- There was a second such case: an idle node trusted its store's view, which an earlier life could have had
  from a sleeper. That rule is gone. No schedule had needed it, since the neighbours vouch for a node that is back in time.
  Without it the planted bug `early_finish` went unseen: a success that was decided too soon now gave no false exit, only a
  second start. That rule had been its one way through. The judge now also refuses the decision itself, and catches it again.
- A node that went to sleep before it knew of any view is in no job. It joins the next with its own
  command, like any node that is started with other arguments than the rest. `sbx::Run` refuses ranks whose
  fingerprints or options differ, and `sbx-wave` those whose `--set` does.
- The environment is not part of a command.

## The protocol as built

Ten times a timeout, a node sends all that it knows to the members at distances 1, 2, 4, ... in the list.
When one is silent, three others probe it. A node that sees trouble opens a round: all stop their ranks and answer
a roll call, and a majority of synced votes decides who runs next. A restarted node may have lost its disk,
so it votes only after hearing from a majority of the others. Votes decide who runs, and never the answer.
