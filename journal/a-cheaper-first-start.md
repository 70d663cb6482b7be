# A cheaper first start

Written by a model. [certificates.md](certificates.md) has the rig and the whole bill, and [this list](what-a-first-start-detects.md) what had to stay.

| Change | Gain by itself, in raw steps |
| --- | --- |
| The witness takes a twin for one draw of four | 14.6 to 9.1 |
| The listener's rough steps travel at the measured prices | 1.41 to 0.14 |
| The test that amplitudes only add holds each value to the limit, and takes the energy only of an offset | About 1.0, from the totals |
| The readings are the samples of the ladder's lowest step, scaled | 1.17 to 0.27 |
| Copies wait in the histories' room | 36.5 states written to 0.06. A rank peaks at 77 MB in the start in place of 70, under the 87 of the first look |

Together, 30.8 fell to 22.8. The target was 15. On three shared cores the start took 27 s before, and 21 to 29 s in five runs after, so I claim no gain in CPU time for the whole. The marks alone took 13.0 s before and 5.9 s after, in one run each.

## One twin

The round-off of a node's level was the difference of two norms over four draws. It is now the first draw's difference, times the level's slope. The marks themselves are the same, so older stores compare.
I edited one random cell of a float32 model of 16 x 16 x 32 before a resume, with 16 seeds. These many were refused, before and after:

| The cell's stiffness | No edit, other rounding | By 1e-4 | 3e-4 | 1e-3 | 3e-3 | 1e-2 |
| --- | --- | --- | --- | --- | --- | --- |
| As the rest | 0; 0 | 7; 7 | 16; 16 | 16; 16 | 16; 16 | 16; 16 |
| 1e-2 of that | 0; 0 | 0; 0 | 1; 2 | 16; 16 | 16; 16 | 16; 16 |
| 1e-4 of that | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 3; 3 | 9; 9 |

## What failed, or was not built

| Idea | Why not |
| --- | --- |
| Holding each value of the amplitudes' residual to its own answer, and then to the probe | Built, and neither gained anything. `sbx-wave` resets its mean, so the residual is an offset with no energy |
| Two draws in place of four, for 3.6 fewer | By the chi distribution, a level's round-off is 2.2 times as large. Edits that are refused today would pass. Not run |
| No marks under a fingerprint of all that the step reads, for 9.1 fewer, which meets the target | Only the client could say that a fingerprint is whole, and that adds to what sbx takes on trust. For `sbx-wave` alone it would be a gain that no other solver gets |
| Marks by lossless edge modes | The cut depends on the boxes, and the marks must not. Not run |
| No witness if the run saves nothing | With checkpoints off, a run that keeps results still writes a last checkpoint, which a later start compares. That is not known at the start |

## Private clocks

Fewer test steps move the calls in which a private clock's pulse falls. I scanned the pulse over 200 calls, before and after. In a run of 30 steps, every pulse that reached a real step was refused both times.
In one of 6 steps, which is too short to check, a pulse in the real steps was missed both times, in a window of the same width. Seed 367 of `search_test`, whose run is exact, failed in an intermediate version, most likely for that reason.
The watch for a source in silent steps is off once a run is found to be exact. Its test from rest could stay on.
