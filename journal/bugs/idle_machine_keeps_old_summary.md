# A machine that is away keeps its old summary

Script: `idle_machine_keeps_old_summary`. It is not mended.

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
