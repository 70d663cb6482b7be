# Extra copies on full disks

## The failure

`all_disks_full/nodes` failed now and then. A run's first checkpoint has a third copy, and full disks gave that up at once. If that checkpoint was still the restart point or its parent, the checker objected: nothing of those may be deleted. Two copies always stayed, so promise 1 held.

The deletion was also useless there. The disks took nothing at all, so the job halted anyway, with one copy fewer.

## Options

Disks with room for three checkpoints in two copies have six units. The third save needs seven while the first checkpoint has its extra copy. So either that copy goes while it is the parent's, or it is never made, or such a job halts.

| Option | Verdict |
| --- | --- |
| Never give it up | A job that 0.6 could run would halt at its third save, in every start |
| Make it only if the disks report room, and never give it up | `statvfs` does not show a user's quota, and frames may fill a disk later. Those jobs would halt |
| Let the checker allow it while two copies stay | Less strict, and the useless deletion stays |
| Give it up if any piece was written since the last save | The traces' small pieces are written first, and say nothing of a state |
| **Give it up only if a save could use the room** | Chosen. Only this one was built |

The extra copy frees one unit, and a save needs two. So it helps only if the disks have about one of their own, and then they take some piece of the state. It goes if they have, or if it is by itself as large as the save's copies, as a lossless first checkpoint may be. It also goes for a record, for a finished run, whose next write is no state, and with an anchor, which frees more than a save needs.

`Copies.AFirstCheckpointKeepsItsExtraCopyIfNoSaveCouldUseTheRoom` gives disks with five pieces room for five, six and seven. The scenario and its checker are unchanged.

## What is left

A parent's third copy still goes where that lets the job go on. No scenario has such disks, and the checker would object to it.
The copy is chosen by the machines' names, so a piece of the parent may be left on the same two machines as its child's. Until the next save, the loss of those two then costs both. Keeping the parent's first two holders would close that, but a branch and its original must choose alike.
