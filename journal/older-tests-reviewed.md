# Are the older tests as strict as in 0.3?

The rules for jobs of many runs changed or deleted about forty older test files. A model that had written none of those changes read
each difference against 0.3. The worst losses were in tests that nobody had touched.

## Weaker, and restored

| Test | What was lost | Now |
| --- | --- | --- |
| Every test that finished a run and then extended it: `accuracy`, `test_fft_runs`, `checks_test`, `search_test`, `pricing_test`, and one each of `identity_test` and `run_test` | A result is now saved losslessly, so they crossed no lossy restart | They save a rounded checkpoint one step before the end, and resume from that. Seeds and limits are the same |
| The fault campaign's check of promise 2 | It decoded the result, which has no error | It also decodes the rounded checkpoint that the result replaced, and counts those |
| Scenarios that change `--out` | The harness copied the mark along, which hid [a regression](which-store-is-whose.md#a-new-folder) | As in 0.3 |
| `test_under_a_launcher_the_output_folder_names_the_run` | Its new folder had been taken out, for the same reason | It is back |
| `checker/disks.py` | Any archived checkpoint could lose its parent, if no later save began | Only a lossless one may |
| `ComparesTheStoreOfAnotherRunOfTheSameJob` | Deleted | It is back |
| `RefusesANewerVersionAndEveryCut` | Version 5 was no longer cut short | 5 and 6 are |
| `bench/exchange/large_array` | It no longer put a large array through the lossy codec | It saves without finishing |

`bench/checkpoint` needed nothing: it calls the codec itself, or times only the saves on the way.

## Changed, and as strict

| Test | Why it had to change |
| --- | --- |
| `HoldAnExactStartToItsStatedTolerance`, an exact start in `test_promise`, and one of a released store | An exact start now takes lossy steps again. `request_test` and the others demand the exact bits, which is more |
| `TrustsOnlyALaterStartOfTheSameJob` | An own restart now compares, so it takes a bounded number of test steps where it took none |
| `c_api_test`, `starting_test`, the wall-time test | An exception ends a run; a run with no folder has a store of its own; the clock is the process's |
| `membership_test` | Split into five files. Every assertion is there |
| The checkpoint simulation's judge | It counts only disks that work, and has more checks |
| The membership simulation | A job needs as many machines as copies, and no longer a majority, to run ranks |
| `bring_in_another_job`, `test_a_run_outranks_a_shorter_trial_with_more_starts` | Another folder's store is now left alone. They make it a rival again, and demand the same |
| `slow_machine` | It forbade any restart, but 0.3 too drains a machine that stays slow. It now allows one, only after the right machine was named, and with no step lost |

## The ratio in the summary

`checkpoint_ratio` is that of the last rounded checkpoint, also when a finished run is resumed. A run that ends before its first save
has only its lossless result, and reports that. Coding the state once more only to measure it would report a file that does not exist.
