# Patience on a thousand busy machines

## The problem

The large test network holds a packet if its machine has sent that peer none for half a minute, and for seconds if many machines begin at once. Call such a path *cold*. Its links are also saturated, and its one core busy.
Every fixed patience had been chosen on one host.

Both simulations now model that. All times here are simulated, with the real protocols and one seed. The delays are my guesses at a bad case, and nothing was run on a cluster.

| Simulation | Conditions |
| --- | --- |
| Membership (`BusyNetwork`) | Messages take up to 0.2 s, and one in fifty up to 3 s more. A sync takes up to 0.5 s. Over 256 machines, a cold path holds for up to 8 s in each direction |
| Saves (`ColdPaths`) | 300 machines of four ranks. A cold path holds for up to 3 s in each direction. Pieces are tiny |

The old launcher needed 11 starts where 3 would do, and lost two sound machines of 260. Each false cause that I saw was a link of the PMIx fence that was still coming up.

## The launcher

The floor for a lost machine is the timeout and one vote. Times run from the fault to the next step of a program that loads nothing.

| 260 machines; each row adds to the last | First start | One lost | Twenty cut off | Starts, for 3 |
| --- | --- | --- | --- | --- |
| Before | 66 s | 54 s | 42 s | 11 |
| A timeout that grows, here to 6.7 s | 43 s | 29 s | 32 s | 6 |
| A new link gets four timeouts, and the fence's links are dialled at once | 39 s | 25 s | 23 s | 3 |
| **The fence runs over the heartbeats' links instead** | 27 s | 11 s | 10 s | 3 |

| Starts were 3 in each | First start | One lost | Twenty cut off |
| --- | --- | --- | --- |
| 128 machines, before | 15 s | 8 s | 8 s |
| 128 machines, now. The tree is deeper | 16 s | 9 s | 8 s |
| 1,000 machines, as in the third row | 43 s | 28 s | 29 s |
| 1,000 machines, now | 30 s | 14 to 16 s | 16 s |

My first fence of that kind still took 26 s at 1,000. It joined member 512 to member 0, and no neighbour is over half of the ring away. One cold link cost as much as a thousand had.

These came with the third row, and were not measured by themselves:

| Was | Is | Why |
| --- | --- | --- |
| Any three neighbours gave a second opinion | Those that watch the suspect anyway | The others' paths to it are cold, so their word came too late. A chord of length d has three: at d/2, 2d and -d |
| Any watched peer could be declared dead, or absent | Only a neighbour, or absent after a new link's time | Others have no second route. A real cut to one is still found |
| Idle ranks made each node probe all members | Over 128 members, only those to which a rank's TCP connection is stuck | The sweep outlasted the stall, and its M² cold links are what slows such a network. A link that refuses at once is now left to the stall timeout there |
| A stall was 60 s or ten recent steps | Also ten test steps, and the 60 s grow with the timeout | Test steps are exact, so they time a raw step, which can come among quick ones |

The cost is that a dead machine of 1,000 is noticed after 10 s, and a single cut link that was never up after 40.
I did not build a timeout that learns from the heartbeats: the first long silence is the one that matters. Nor keepalives to all peers, which would fill Linux's table of 1,024 neighbours.

## Saves and restores

No patience there waits on the network but the 600 s of a whole save, so cold paths blamed nobody. But they took the time that a restart has.
Each call made its own tree from its targets, and waited at each level of each, down and up.

| 300 machines, until the ranks may step | First start | Restart with a spare |
| --- | --- | --- |
| No cold paths | 0.1 s | 0.4 s |
| A tree for each list of targets | 28.8 s | 20.2 s |
| One tree, by the ranks' numbers | 14.8 s | 9.8 s |
| The same, and every rank greets its parent and children at once | 3.1 s | 8.5 s |

That tree sent 17% more bytes with 4,096 ranks on 1,000 machines, since a machine that lay across two subtrees got each manifest twice. The chosen one joins machines, and then their ranks, with the same greeting.
It sends no more than before, and its first start takes under 4 s. A request to all ranks has one more hop, inside a machine. MPI's own collectives are not simulated, and may meet cold paths too.

| Patience | Now |
| --- | --- |
| A disk was slow after 0.5 s, and its copies moved | That grows from 32 machines on, to 5 s. A save may wait that much longer for a disk that has hung |
| A rank waited 5 s for its own error after another had left, so 64 could become 70 | Four steps, and at least 5 s more for each doubling over 128 ranks |
| A stop had 10 s to list an archive, with a status call for each file | The listing gives the types, and the 10 s count from the last answer. The archive's mark would be quicker to read, but it is written before the copy, so it proves nothing |
