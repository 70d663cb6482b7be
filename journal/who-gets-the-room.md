# Who gets the room on full disks

## The problem

Each kind of repair ordered its own copies, and none knew of the others. So [a finished shot kept one copy of some pieces](bugs/third-copies-took-the-room.md), beside third copies of other pieces.

## The rule

The room goes first to the saves of the run under way, then to the least copies of every run, and last to extra copies.

- A wave has no extra copy while a required one can be placed. The nodes' mender makes only required copies, and takes last copies first.
- Once full disks leave a piece short, `Cluster::withhold_extras` holds for the rest of that start. `Cluster::next_holder`, which every save and repair asks, then gives no piece more than its least.
- The other runs give up their extra copies, one run at a time, and the piece is tried again after each. This run gives up its own after its next save: those of frames, kept arrays, states and the anchor.
- A save undoes a repair only when no extra copy is left. It undoes one set, then two, then four.
- A run that is still short gets another turn after the 1st, 2nd, 4th... save, and at a stop or an end. A stop waits for that turn, until the wall time is over. With only the time of a save, the tester's script passed once and then failed four times of four.

## Options

| Option | Verdict |
| --- | --- |
| Only keep the failed piece in the queue | The room that it needs may be held by third copies from before the loss |
| Only order the waves | A save frees room between two waves, and the run's own saves make third copies too |
| Try again after every save | Each save would first have to undo it |
| Lift the ban once the piece has its copy | The disks are full, so the extra copies would soon be given up again |
| Never undo a repair | The job could not save, though it did before the loss |

## What it costs

Nothing, until a repair meets a full disk. From then on that start keeps two copies of kept arrays, and no anchor.
If the disks cannot hold two copies of everything and a third checkpoint, a job now ends with the finished shots whole. The next job then cannot save, and gives 70. Before, it depended on a race whether that job went on with a shot at one copy.

A machine that is too full for a start's claim takes no part, so its extra copies stay.
