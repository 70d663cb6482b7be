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
