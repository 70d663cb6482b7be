# A result stays

Several bugs had one cause: a finished checkpoint was an ordinary one, which the next two saves replaced. The rule is now in one place, `Stage::outlives`:
a result gives way only to another result of its run, or to further steps of its own pass. The machines, the archive and the readers all ask there.
Any other folder gets a [branch](which-store-is-whose.md#branches), unless it is the next job of an unfinished run.

## A finished run that starts over

| Option | Verdict |
| --- | --- |
| Refuse a lower tolerance | A lower tolerance is a sound request |
| Take the new pass in a branch | The store is claimed by then, and the folder's mark can name only one run |
| Keep the result, and never go back to it | Whoever corrects a typing mistake would pay for a whole run |
| **Keep it until the new pass finishes, and go back to it if the request is the result's and not the new pass's** | Chosen |

Going back is decided by the request's text alone. A pass is also given up when its input is replaced, and then has the same request as the result,
which is stale: so neither a restart nor a reader prefers that one. The second pass stays too, so a start with its settings resumes it.

The costs:

- Room for one more checkpoint, and for the frames of both passes, on the machines and in the archive. On full machines the result gives way last, with a warning:
  otherwise a pass that used to fit could never end.
- Each restart reads and repairs the result too. Its saves and `sbx verify` look only after the newest checkpoint.
- Runs in turn do not go back, since each decides before the next has begun. Their results stay all the same.

`ReadersServeNoStateThatWasGivenUp` used a finished run, and so asserted the loss. It now has an unfinished one, and a second test has the finished one.

## Branches of runs in turn

A cut names runs by their ids, and a branch has a new one.

| Option | Verdict |
| --- | --- |
| Rewrite the links with new ids from a shared salt | The salt must outlive a crash between two runs' branches. A partner that was not copied would fit any cut |
| **The branch keeps its original's name in cuts** (`Manifest::alias`, format 5) | Chosen. The marks still decide what fits |

So one process cannot hold a run in turn and its copy open at once.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### A finished run that is taken again

A finished run starts over if it is given settings that it does not meet, such as a lower tolerance. Its result,
with its frames and kept arrays, stays in the stores and the archive until the new pass has finished. Until then:

- A start with the earlier settings goes back to the result, unless the run was stepped in turn with another.
- `sbx export` and the readers give the result, and say so. `--step` gives a checkpoint of the new pass.
- If the machines' disks fill up, the result is the last thing to [give way](../docs/checkpoints.md#failing-disks). It also gives way in a full archive.

Runs in turn that finished short of their budget of steps, and are given more, first end their old pass, with a warning. Their results stay meanwhile.
A start with the earlier settings goes on from the steps that were added, and those then replace the results.
