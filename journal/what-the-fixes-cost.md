# What the fixes cost a whole run

Version 0.3 (0c1fb4c) and commit 100fb67f took turns on a 32-core AMD EPYC that ran nothing else of ours. Each turn was
`python3 -m bench.whole low_contrast --rates 25 --repeats 1 --other build`, which times the same build twice: 2,000 steps on 160^3 cells, with the start, the checks, the verdict and seven checkpoints.
Every run kept its limits, with an error of 0.81.

| Turn | 0.3, seconds | 100fb67f, seconds | Waits for the host's cores in that turn, seconds |
| --- | --- | --- | --- |
| 1 | 21.7, 20.9 | 50.6, 71.6 | 0 and 407 |
| 2 | 40.3, 27.6 | 39.6, 48.8 | 305 and 70 |
| 3 | 26.4, 25.8 | 51.7, 40.6 | 52 and 75 |

The medians of the six are 26.1 s and 49.7 s, so the run takes 1.9 times as long. The host was noisy, and the ranges touch.
The time was not split into steps and checks, so this does not say what a run of 50,000 steps pays.
