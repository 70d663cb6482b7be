# A machine that is away keeps its old summary

Script: `idle_machine_keeps_old_summary`. It is not mended.

A finished run is extended while the machine with its results is away. That machine's own disk keeps `summary.json` and the files beside it.
No process of the job runs there, and no other machine can reach that disk, so no change to sbx can alter it. The files are whole, and are the right results of the shorter run, whose `steps` the summary gives.
The next start that has ranks on that machine sets the summary aside.

A second model checked this. The script's machine has no process at all during the second job, and its disk is the same whether or not that job runs.
