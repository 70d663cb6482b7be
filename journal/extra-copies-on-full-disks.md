# Extra copies on full disks

## The failure

`all_disks_full/nodes` fails now and then. A run's first checkpoint has a third copy, and full disks give that up. If that checkpoint is still the restart point or its parent, the checker objects: nothing of those may be deleted. Two copies always stay, so promise 1 holds.

## Why it is not mended

Disks with room for three checkpoints in two copies have six units. The third save needs seven while the first checkpoint has its extra copy. So either that copy goes while it is the parent's, or it is never made, or such a job halts.

| Option | Why not |
| --- | --- |
| Never give it up | A job that 0.6 could run would halt at its third save, in every start |
| Make it only if the disks report room, and never give it up | `statvfs` does not show a user's quota, and frames may fill a disk later. Those jobs would halt. So would a large one whose anchor is among the last two checkpoints, which is a quarter of the time |
| Let the checker allow it while two copies stay | That is the product's rule, but less strict, and the writer of a change may not judge that |

All of this is by reading. I would take the last option, after a review.

The checker has a point too. The copy that goes is chosen by the machines' names, so a piece of the parent may be left on the same two machines as its child's. Until the next save, the loss of those two then costs both. Keeping the parent's first two holders would close that, but a branch and its original must choose alike.
