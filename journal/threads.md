# One rank with threads

## The problem

A solver that runs one rank on each machine, with OpenMP, left all its cores but one idle in a lossy step. MPI may be called only from the client's thread.

## Options

| Option | Outcome |
| --- | --- |
| Threads within each transform | Not built. The codec is a third of the work, and would stay on one core |
| Threads that hand coded frames to the client's thread | Not built. Every call of a channel would need two halves |
| **Each thread is a [worker](a-machine-as-one-block.md) with bands of its own** | Chosen. The exchanges are under one lock, which a thread gives up in the codec. Only the client's thread hands parcels to MPI |

- A band has the same thread in every block, so that two ranks list their pieces in one order. All ranks therefore take the least number of threads.
- The update is the client's code, and is promised rising offsets. So the helpers take the lines back along z in batches, and the client's thread updates them in order.
- The sum of a field's loudness was in the order of coding. Each encoder now has its own part, so that bits do not depend on which thread is first.
- Only `OMP_NUM_THREADS` starts threads. The affinity alone would give every core of a host to each of several jobs, teams or pretended machines.
  OpenMP binds the first thread to one core, so its places count as the rank's cores too.

## Measured

Two four-core machines at 50 MB/s ran `box 3 3 3` by `"transposes"` on the rig, once each and one after the other, on a busy host. Both answers were within 0.12 of their limit.

| ms | One rank, four threads | Four ranks |
| --- | --- | --- |
| Median step | 76 | 85 |
| p99 | 126 | 110 |
| Back along z, and the update | 16 | 13 |
| MB in the checks | 653 | 807 |

Like runs differ by 15%, so neither is shown to be quicker, and both stay. `sbx-wave`'s update has no threads of its own, so with more cores it would bound the step. The one lock would too; more than four threads were not tried.

50,000 steps in float32 with two threads, in a medium within 0.5% and with one rank killed, ended at 0.84 of the state's limit. Two runs with four threads gave the same bits.
The thread sanitizer found no race in 70 steps and their checks.

Exact steps, `forward`, `backward`, symbols that are not smooth, and `sbx::Derivatives` by `edges` still use one thread.
