# A resume accepted an edited problem

Scripts: `resume_soft_soil`, `resume_other_q`, `resume_other_yield`, `resume_on_background`, `pulse_on_a_background`, `resume_moved_geophone`,
`moved_geophone`, `second_pass_new_receivers`, `small_edit_unseen`. A model that tested 0.3 found them.

| The edit | How it ended, with exit code 0 | Cause |
| --- | --- | --- |
| 64 soil cells by 5%, on rock 25 times as fast | 64 times the tolerance | A step's result was compared, in which a soft cell's speed counts 4e-4 |
| Q from 1,000 to 1,100 | 9.1 times | One step was compared to 96 round-offs, whatever the number of steps |
| The yield value halved | 232 times | The probe was too small to reach it |
| A pulse of 1 or 10 Pa moved, on 101,325 Pa | 1,400 times | The background set the scale |
| Geophones moved, beside hydrophones | Traces off by their whole size | All receivers shared 32 sums |
| Other receivers at step 0 of a second pass | 7.9 times the traces' limit | Receivers were not compared at step 0 |
| Eight soil cells by 10%, in `after_step` | 36 times | One sketch of each whole array, to 1e-5 |

**Fix.** [One experiment](../one-experiment.md), in which each tile and receiver is compared on its own scale. The first eight scripts are
now refused, and the last stops with 75 and is taken again exactly.

**Tests.** `Witness.Shows*` in `tests/run/witness_test.cpp`, each of which failed before, and `resume_search_test`.

**Cost.** See the design. `Sweep.CallsEachStepOnceUnlessTheSolverNeverSeesItsNumber` now allows 120 test steps in place of 80, and
`Job.ComparesAfterItsOwnRestartInFewSteps` one more.
