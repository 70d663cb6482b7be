# The star against 0.4, and against a solver on a free link

The changes to the step were each timed on a busy host. These are their sum on quiet ones, for `lab_pencils`: 384^3 cells on 16 ranks and machines.

## Against 0.4

Commit cdc572ce and 0.4 took turns, with seed 23. Every run kept its limits, at errors of 0.80 and 0.81. Times are ms.

| MB/s | Version | Median step | Mean, with the save | p99 |
| --- | --- | --- | --- | --- |
| 25 | 0.4 | 159.1, 160.9, 163.2 | 221.4, 220.8, 226.5 | 1,634 |
| | cdc572ce | 66.6, 66.1, 67.8 | 115.9, 114.5, 115.5 | 1,739 |
| 100 | 0.4 | 139.2, 140.2, 158.0 | 166.3, 170.9, 178.0 | 842 |
| | cdc572ce | 63.7, 61.1, 63.4 | 86.3, 77.1, 89.6 | 650 |

The aims were 2.5 times at 25 and 2.2 at 100, for the mean without saves and looks. That mean was not recorded. The medians give 2.42 and 2.21.
The p99 is of some 66 steps, so the slowest one sets it. That is probably the look after step 512, whose exact steps gained nothing. It was not traced.

## Against overlapped raw slabs on FFTW, with no cap

These ran on another host, at commit a03601c8, in two turns. A third was cut off. sbx had 25 MB/s and `auto`, and took no save. Its mean leaves out the first 32 steps and the slowest one.

| Turn | sbx: mean, ms | p99 over median | Error | The other solver in its two forms, ms | Over its better one |
| --- | --- | --- | --- | --- | --- |
| 1 | 57.3 | 1.29 | 0.82 | 94.7, 99.1 | 1.65 |
| 2 | 55.5 | 1.29 | 0.82 | 89.5, 82.1 | 1.48 |

The other solver's answer was not checked in these runs. It once took 61 ms on another quiet host, which would give only 1.1. So the aim of 1.4 is not yet shown by the full method.

| Stage, in turn 2 | ms | Stage | ms |
| --- | --- | --- | --- |
| Along z, forward and back | 7.2 | Own share | 5.5 |
| Cosines | 4.1 | Update | 6.0 |
| Encode and decode | 9.5 | Transport | 5.2 |
| Project and couple | 3.9 | Waits | 13.2 |

Work and transport take 41 ms, and the bytes 33, so the cores now bound the step. The link idles in the passes along z and the update, which take 13 ms.

## Again, with machines as blocks and cheaper checks

The method is the same: `bench.trial`, seed 23, three turns. Every run kept its limits, at errors of 0.80 and 0.81. Each rate had a host of its own, and that of 100 MB/s was the slower, so compare only within a rate.
*Plain* steps leave out the first 32, the save, and the look with the two steps before it. Times are ms, and a single figure is the median of three.

| MB/s | Version | Median | Plain mean | Mean of all | p99: plain; all | Save's step | Look's step | Memory, MB | Checks, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 0.4 | 155.8, 165.0, 167.1 | 155.3, 165.1, 166.4 | 218.1, 225.8, 229.3 | 184; 1,919 | 2,284 | 4,877 | 3,145 | 97 |
| | dfd0e21d | 66.6, 71.2, 68.1 | 66.9, 70.8, 67.5 | 122.6, 128.1, 124.6 | 88; 2,407 | 2,922 | 3,804 | 2,887 | 62 |
| 100 | 0.4 | 215.3, 192.9, 185.0 | 215.7, 193.7, 183.7 | 249.5, 222.8, 216.2 | 220; 1,120 | 1,311 | 2,314 | 3,165 | 72 |
| | caf34806 | 91.6, 90.5, 92.1 | 90.0, 90.7, 91.4 | 118.3, 118.6, 119.7 | 106; 1,142 | 1,370 | 1,815 | 2,912 | 47 |

The plain mean gains 2.45 and 2.14, and 2.32 and 2.01 in the worst turns. **Both aims are missed.** The median has gained nothing since cdc572ce, as this workload has one rank a machine.
Since then the bits have risen from 0.62 to 0.68, and the memory by 4%. At 25 MB/s the step that saves is 28% slower than 0.4's. None of the three was traced. No whole run was timed.

`sbx plan` was refitted to one run on 128 one-core machines. The codec's 8.9 ns a value gave 269 ms for a step of 161, and is now 2.8. The checks took 3.1 times as long as the raw steps that they send.
On the rig a look takes only 1.25 times as long, so that factor is those machines' and not the checks' own.
