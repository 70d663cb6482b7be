# Where the second copy goes

## The problem

Two copies survive any one machine. With a fixed partner, losing that pair loses both the checkpoint
and its parent. A third copy would fix that, for twice the bytes on the starved link. Giving the
parent other partners is free: any two machines then cost at most one checkpoint.

## Options

| Option | Result |
| --- | --- |
| Shift by 1 and 2 in turn, by the save's number | Not built. After a restart the number says nothing about where the parent's copies are, and with two racks a shift of 2 stays in the rack |
| Each machine takes the nearest partner that it did not have in the parent | Built first (4be39ff). The simulation lost both checkpoints with two machines, a few times in some 30,000 schedules |
| One shift for all, from 1 to 8, whichever shares the fewest partners with the parent, then crosses the most racks | Built second (1f4ab5e). On 128 real machines, 16 neighbours that were cut off held both copies of both checkpoints |
| **The same, from half the ring downwards** | Chosen |

The wrong guess was that the greedy rule, being more general, could only do better. After a repair
on four machines, three of them can pick the fourth. That star loads one disk with three extra
copies, and leaves its centre no fresh partner for the next save. One shift loads all machines
alike, and two such checkpoints can always differ on four or more.

- Machines that are neighbours in a list share switches and power, whether or not racks are given.
  The simulation fails machines independently, so it could not have shown that.
- The ring spreads each rack evenly, so one of a few adjacent shifts crosses racks.
- A repair uses the shift that best fits the surviving copies. A spare then takes exactly the dead
  machine's pieces.
- A machine whose disk failed at the start is taken off the ring. Going round it piece by piece
  reused the parent's partners, which the simulation found.
- On four machines in two racks, fresh partners and other racks conflict at every second save.
  Fresh partners win, so losing a rack can cost one checkpoint there.

## Just after the machines change

Fresh partners protect a checkpoint only if its parent is whole and lies where it was planned. A restart
repairs the newest checkpoint alone, so the parent keeps single copies; and on a new ring every shift may
share a pair with it. The simulation's judge excused those cases. Losing each pair of machines after each
of five kinds of change, on four to six machines, lost both checkpoints in 55 of 1,320 trials: 42
straight after the restart, and 13 after its first save.

| Option | Why not, or why |
| --- | --- |
| Repair the parent too | It must then avoid the pairs of its child, which the surviving copies may rule out |
| A third copy of every piece at a restart | The whole state crosses the network once more, in every recovery |
| **A third copy of each piece whose two holders the parent cannot spare** | Chosen. None of the 1,320 fails |

The one rule serves restarts, saves and copies that were moved off a failing disk. With one machine of
64 replaced, at most four machines' pieces get a third copy, and none do two saves later. The price is
that a restart also reads the parent from the local disks, since a listed copy may be damaged. The
judge now holds every checkpoint on four or more machines to the rule, unless fewer than three disks work.

Jobs on over 128 machines need more: see [many-lost-at-once.md](many-lost-at-once.md).

## Kept arrays

A snapshot is stored once and shared by every later checkpoint, so going back by one does not bring
it back. It gets a third copy. The alternative was to write it again with each checkpoint; at a
ratio of 6, each lossless snapshot would add several times the state's own bytes to every save.
