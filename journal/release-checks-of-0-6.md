# The slow checks of 0.6

A model ran `scripts/release-check` at 1d5c459d, on a host with 32 cores and a load of 50 to 130. The last fixes came later.

| Check | Result |
| --- | --- |
| `sanitizers`, `fuzzers`, `conda`, `packages`, `slurm`, `scale`, `aarch64` | Passed |
| `faults` | [Five scenarios fail](campaign-of-0.6.md) |
| `threads` | Failed |
| `mpich` | Not run |

## The thread sanitizer

It had never run on the whole suite. Its failures were of four kinds.

- Tests that fork and then start threads were ended by the sanitizer itself. The script now allows that.
- Open MPI's shared-memory transport takes two of its own locks in both orders, always on the main thread. That report is now suppressed.
- Five long tests passed their time limit on the busy host.
- `turn_archives_test` had a report in `ThawWatch::on_own_thread`, as one thread freed a task that the other had run. Both hold the task by a `shared_ptr`, whose count should order the two, so it may be a false alarm. We did not find why the sanitizer missed that order.

The suite has not run again since the first two changes.

## One timeout

`Fft.HasRoundOffThatAveragesOutOverLossySteps` was once under way when its test reached the limit of 600 s. It then passed 40 of 40 tries on a busy host. The cause is unknown.

## The promises that had left the manual

The manual states these again.

| Promise | Test |
| --- | --- |
| A first save within a second, after a start that saved nothing | `Interval.IsASecondAtMostAfterAStartThatSavedNothing`, `Interval.ARunEndsHoweverOftenItFails` |
| A wave pair's momentum | `WavePairTest.KeepsTheSumAndTheMomentum` |
| No noise in the mean; `edges` to 1e-8 | `Fft.KeepsNoiseOutOfTheMean`, `Fft.ByEdgesMakesTheSameOperatorAndPassesLittleNoiseOn` |
| A constant's derivative | `Constant.HasNoDerivative`, for an exact Laplacian only |
| Signed messages, their size, and loopback | `Seal.*`, `test_the_port_for_a_nodes_ranks_is_only_on_loopback` |
| Ranks die with their node | `test_nothing_outlives_a_node` |
| A stop in the checks | `Stop.IsHeardWithinThreeSlowTestSteps` |
| The floating-point mode; 64-bit sizes | `Transposes.IgnoreTheClientsTrapsAndRoundingMode`, exchange/large_test.cpp |
| Bad layouts, symbols and arrays | `Refusal.*`, `Fft.HoldsEachModeOfASymbolToItsConjugate`, python_checks.py |
| Bad input and bad speeds | test_wave_input.py, `test_bad_input_leaves_the_store_untouched` |
| Slow disks; kept arrays with checkpoints off | `SlowDisk.*`, `CheckpointerTest.AnArrayIsKeptWithCheckpointsOff...` |
| Sources to 1e-5 | `test_a_past_source_is_compared_to_a_hundred_thousandth_of_its_peak` |
| Test steps append nothing; damaged copies | `TestSteps.AddNothingToAnotherRun`, `SeriesSimulation.AReadThatMeetsADamagedCopyReplacesIt` |
| The migration's image | test_migration.py. The manual gives its limit of 1e-3, and not the 8.2e-4 that 0.4 measured |
| A movable install | scripts/test-install |

Older tests were matched mostly by name. We found none of their own for synced events, for whole output files, or for messages having no command.
Two parts are not stated again: a save within a second after two starts that both saved and failed, which Young's rule replaced, and that bad spares are left out.

## Tests that were eased after 0.4

Of thirteen groups, a model that wrote none of them restored the ten seeds of the flips. The old test of a second pass by `limit_error` in a loop of tasks fails, with an error of 3.5e-4, and is not restored. It also restored two tests that 0.6 had dropped or eased.
`test_promise_5_through_restarts` is refused without `SBX_ACCEPT_GAP=1`, since it removes the folder's record, so it keeps that variable. The groups on edited programs, lost turns, torn stores, drained machines and the coda's damping stay weaker than in 0.4.
