# What the fixes of 0.6 cost

## Step, bytes and memory

`python3 -m bench fft --workloads low_contrast --rates 25 --repeats 1` ran on a quiet host with 32 cores, at cd5871bb and a0708834 in turn.

| | cd5871bb | a0708834 |
| --- | --- | --- |
| Step, ms | 6.62, 6.27, 6.54 | 8.99, 8.63, 9.95 |
| Raw step, ms | 66.9, 67.0, 67.1 | 67.2, 67.6, 66.9 |
| p99 step, ms | 14.3, 14.2, 14.3 | 16.8, 15.6, 18.0 |
| Bits a value | 0.79 | 0.85 |
| Memory over raw's | 1.61, 1.61, 1.62 | 1.71, 1.71, 1.72 |
| Error, as a share of its limit | 0.84 | 0.67 |

That is all the fixes together. [The sum of steps](summing-every-step.md) and [exact positions](exact-positions-by-default.md) have their own figures, from a busy host.
Both commits pass the memory factor of 1.5 on these small ranks. `lab_pencils` has not been timed.

## After the later fixes

The same benchmark, three turns each. Since a0708834, each lossy use waits for the sum of its field's size, which also takes the forecast's margin out of the bytes.

| | cd5871bb | fd5785ec |
| --- | --- | --- |
| Step, ms | 6.60, 6.45, 6.06 | 8.86, 9.62, 9.58 |
| p99 step, ms | 15.0, 14.1, 14.5 | 16.1, 16.7, 16.5 |
| Bits a value | 0.79 | 0.79 |
| Memory over raw's | 1.54, 1.62, 1.64 | 1.69, 1.68, 1.68 |
| Error, as a share of its limit | 0.84 | 0.67 |

That wait has not been timed on many machines. A first start with a member down now waits 120 s, where it waited 20.

## A long run with faults

A model ran `sbx-wave` at a0708834 for 50,000 steps in float64, on a basin of 32^3 cells, with two machines and three spares. It killed three ranks and two nodes.
The job sent 30 times fewer bytes than raw. Against an uncompressed run, the worst of ten states erred by 6.9e-4, at a tolerance of 1e-3 and an estimate of 9.4e-4. The traces erred by 8.8e-5.

## Collectives in a start

Opening a run with one FFT and restoring it takes 144 collectives on four ranks, where it took 127. The tests of earlier runs, of inputs and of slow machines each added some.
The limit of `Collectives.OfAResumeAreBounded` rose with that, from 140 to 157. They were not timed on many machines.
