# Exact positions by default, and the runs that began without them

**Problem.** A new run must get exact positions. A stored run of 0.5 must go on with the positions and the stencils that it had, from the same run file. So `sbx-wave` must know which it has before it opens its `Run`.

| Option | |
| --- | --- |
| Refuse, and ask for `positions = "nearest"` | It ends every queued chain of jobs at the upgrade. Not built |
| Try the new problem, and fall back on a refusal | A new folder is not refused, and would start from step 0. Not built |
| Keep nodes, and add only the near field to the traces | A receiver between nodes would still be moved. Not built |
| **Give new runs another fingerprint, and look for the old one first** | Chosen |

Each machine looks at the folder's mark, at the store under the folder's name, and at the unfinished runs of other folders. Rank 0 also looks at the archive. The strongest tie wins, and the new fingerprint wins a draw.
Another folder's finished run is passed over unless it is being extended, so the same command with a new folder repeats a result of 0.5.
A disk that does not answer in 5 s counts as empty. If all do, the start is refused as another problem, or a new folder begins at step 0.

A receipt of 0.5 does not say which positions its shot had, but the gather's textual header does. If that agrees, the shot is skipped, and gets a receipt with the whole request.

**Cost.** A shot of up to 64 sources now has [forces along its axes](false-first-arrival.md), and rank 0 adds the near field as it writes.
These are one run each of 1,000 steps on two ranks, with `compress = "always"`, on a busy host:

| Workload | Ratio, nearest and exact | Median step in ms | Peak memory in MB |
| --- | --- | --- | --- |
| `long_run` | 25.7, 25.9 | 1.50, 1.41 | 102, 102 |
| `layered_shot` on 96 x 64 x 64 | 35.1, 35.6 | 1.68, 1.98 | 113, 112 |
| `uneven`, 20 sources on that grid | 22.5, 22.7 | 2.13, 4.05 | 112, 121 |
