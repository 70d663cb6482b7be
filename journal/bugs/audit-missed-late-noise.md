# The audit passed traces whose noise it had not heard

A model that tested 0.3 found all of these. Each ended with exit code 0.

| Script | The traces, over their limit | Cause | Now |
| --- | --- | --- | --- |
| `audit_deaf_to_halos` | 227 times | Noise entered 68 planes away, and was followed for 32 steps | An exact second pass |
| `audit_deaf_inside_machine` | 157 times | The receiver's rank had no noise of its own, and only that rank was searched | The same |
| `audit_misses_face_noise` | 1.1 to 2 times | The same gaps made it aim a second pass too high | 0.22 times |
| `free_body_drifts` | 6 times | Noise that fell in a vacuum was lost, so the rest pushed the body. The audit took only round-off to do that | 0.03 times, after a second pass |

**Fix and cost.** [The audit runs the noise](../running-the-noise.md).

**Tests.** `Audit.HearsNoiseThatComesFromAnotherRankAfterManySteps` and `Audit.HearsAFreeBodyDrift` failed before. `Audit.GoesOnAfterAStopAndCrashes` and
`Audit.CostsASoundRunNoSecondPassAfterARestartOnOtherRanks` hold the new phase to its terms, and `resume_search_test` draws traces.

My first version of the first test passed without the fix. Its fields had the energy norm, so the checks also followed a checkpoint's error, which every receiver hears.
