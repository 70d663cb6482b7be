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

## The main job

0.3 and commit e1b2e440 took turns in the same way on `lab_pencils`: 384^3 cells by 3D FFTs on 16 ranks and 16 machines, at 25 MB/s a rank. Each turn was one whole run of 360 steps,
by `bench.trial.Trial(..., whole=True).time(SBX, Network(25))`, against an uncompressed run that was made beforehand. `python3 -m bench.whole lab_pencils --steps 360 --other OLD_BUILD` times the same.
The host was quiet this time: no run waited over 3.1 s for a core. Every run kept its limits, with an error of 0.69.

| Turn | Version | Whole run, s | Checks, s | Steps, s | Median step, ms | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3 | 129.1 | 41.4 | 82.0 | 171 | 3,142 |
| 1 | e1b2e440 | 225.4 | 126.3 | 112.2 | 187 | 3,481 |
| 2 | 0.3 | 129.0 | 41.7 | 81.5 | 168 | 3,142 |
| 2 | e1b2e440 | 224.8 | 126.0 | 111.4 | 186 | 3,471 |
| 3 | 0.3 | 129.1 | 42.5 | 80.8 | 165 | 3,146 |
| 3 | e1b2e440 | 225.2 | 127.0 | 111.4 | 183 | 3,487 |

The run takes 96 s more. The checks are 85 s of that, and the steps 30 s. Those two overlap, since they add up to more than the whole: some of the checks' time seems to be counted in the steps too.
We did not look for where, or for why the median step is 11% longer, and tuned nothing. The fixes after e1b2e440 are not in these figures.
