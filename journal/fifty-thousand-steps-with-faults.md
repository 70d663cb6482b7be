# 50,000 steps with faults

Written by a model. The script is `tests/faults/long_run.py`.

## The question

The campaign's runs have 800 steps. Does 0.7 keep the promise over the main job's 50,000, where round-off, bias, a dozen restarts and a long audit all draw on the budget? And does any fault make it start over?

## The runs

Each is `sbx-wave` by `"fft"` at default settings, in a closed random medium of 1,500 to 4,500 m/s, with four shots and seven receivers. Four nodes and a spare ran in network namespaces on one host, at 25 MB/s each, with a save in 1,000 steps.
Each had twelve faults in a random order, two of each kind: a machine rebooted, replaced with an empty disk, paused, or cut off; its ranks killed; and all machines killed. Half struck while a save was held at a random stage.
The reference is the same run on one rank with no compression, compared at every 5,000th step.

| Seed; commit | Grid; ranks | Restarts | State, in tolerances | The ledger's estimate | Energy | Traces; the worst one | Verdict's steps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1; afd5143c | 64 x 64 x 32; 4 | 10 | 0.56 | 0.75 | 0.001 | 0.04; 0.011 | 2,691 |
| 2; afd5143c | 96 x 96 x 48; 4 | 11 | 0.68 | 0.87 | 0.001 | 0.05; 0.012 | 2,307 |
| 3; afd5143c | 72 x 60 x 32; 6 | 9 | 0.59 | 0.76 | 0.001 | 0.05; 0.014 | 1,283 |
| 4; 146312a7 | 64 x 64 x 32; 4 | 14 | 0.55 | 0.75 | 0.001 | 0.04; 0.014 | 803 |
| 5; 3740a03c | 64 x 64 x 32; 4 | 10 | 0.56 | 0.75 | 0.001 | 0.04; 0.015 | 1,238 |

The energy and the traces are over their limits. Seeds 4 and 5 also had all machines killed after the last step's save.

**Each took one pass, ended as `balanced`, and lost no checkpoint.** They sent 22 to 42 times less than raw.

## What they do not show

- The blocks' and the disks' histories were not checked. The campaign does that.
- No machine was slowed. The lines had one to four blocks, so the hubs' work may never have been dealt by speed.
- The audit passed at 0.88 to 0.93 of its limit in the four runs where I read it, while the traces were at 0.05 of theirs. I did not find out how much of that gap is its stopping as soon as it has passed.
