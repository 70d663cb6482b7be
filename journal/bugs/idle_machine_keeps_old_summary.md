# A machine that is away keeps its old summary

0.7 mends it by a refusal, as the last section says. The rest is the argument of 0.6, which demanded exit code 0.

A finished run is extended while the machine with its results is away. That machine's own disk keeps `summary.json` and the files beside it.
No process of the job runs there, and no other machine can reach that disk, so no change to sbx can alter it. The files are whole, and are the right results of the shorter run, whose `steps` the summary gives.
The next start that has ranks on that machine sets the summary aside.

A second model checked this. The script's machine has no process at all during the second job, and its disk is the same whether or not that job runs.

## Why no change can mend it

Take two histories. In both, a job on machines a, b and c finishes 100 steps, and a has the results. In the first nothing follows. In the second, b and c go on to step 200 while a is away.

1. In the first, a's folder must have `summary.json`, since that is how the results are found.
2. In the second, the script asks that it has none.
3. Only processes on a can write that disk, and in both histories the same ones have run there. So the disk is the same.

These ways round it were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Write the results on every machine | a's copy stays as it is, and each machine needs the room |
| Write no summary while `steps` is under `budget_steps` | The script would pass. But such a run would have no results, and one that is extended past its budget would fail as before |
| A summary that expires, or a link that a node keeps alive | Results must stay when no process runs |
| Refuse more steps while the machine with the results is away | The loss of one machine would keep a run from ever being extended. The script demands exit code 0 too |

What a reader can rely on is in the file: its `steps` says which run it is of, and it is right for that run.

The proof rests on one choice of design only: that a finished run leaves `summary.json` on the disk that has its results. It was gone through again for 0.6, with `sbx-wave` open to change. A name with the steps in it would break every reader, and leave the same stale file under another name.

## The refusal

A new `--out` resumes the run, so the loss of a machine need not keep it from being extended. Further steps in the *same* folder are now refused while a machine with results there has no ranks. The old folder then stays true.

The machines that do not see rank 0's folder keep a note of where the results are. A note that no longer holds is emptied and not removed, so that it overrules the copy on a machine that was away. A shared folder gets no note.
To refuse every extension in a folder that is not shared would have needed no notes, but would refuse the usual job, which has all its machines. To refuse whenever no rank sees a summary would end a launcher's restart.

**Test.** `tests/wave/test_wave_own_folders.py`.

**What is left.** Results of 0.6 have no notes. A job on none of the earlier machines sees none.
