# The changed tests, checked

A model that wrote none of the changes read every change to an existing test from aae5f84 to 62cde4e, with the authors' reasons.
The question was whether each is as strict as before, and if not, whether a fix to the product calls for that.

## Fault tests and simulations

| Change | Verdict |
| --- | --- |
| `checker/disks.py` counts each save of a step | Stricter: the second save of a step must meet the dead disks too |
| `harness/judge.py` excuses three more kept fields from a pass that was given up | Justified. They describe the problem, and are named one by one |
| `test_checker.py`: the death after step 400 became three tests on the record's last save | As strict, and no longer by chance. Two disks die since kept arrays have three copies, and there is a control. Doctors must now change something |
| `nudge_a_block` picks a block with a bound | As strict. A bound of 0 nudged nothing |
| `both_holders_away` deletes the third copy | The same fault, with the same limits. It had a race, [now closed](tests-that-count-on-time.md) |
| `Judge::makes_up_for` goes by step, then age | Stricter in that a newer checkpoint of an earlier step no longer excuses a loss. Looser in that a further one need not have been reported. That loses nothing, and its contents and copies are still checked |
| The judge holds copies to the job's setting | The same at two copies. The planted bug `one_copy` no longer changes what the judge reads. Racks and the furthest branch are new checks |
| `Disk::visit` leaves out drafts | Stricter |
| `run_last_job` forces a start after two losses | Looser, and justified: too few disks that remember are no longer a quorum. The refusal must have written nothing, and the forced job is judged as before |
| `launch/sim`: vintages, ailments, two schedules, an invariant on codes | Only additions. The old schedules keep their seeds and limits |

## Other tests

| Change | Verdict |
| --- | --- |
| `Placement`: two machines may have another load | Too loose, since any load passed. **Now held to 1 to 3.** Four machines in two racks are left to `copies_test` |
| `test_a_machine_that_missed_the_following_learns_of_it` lost only the mark | It dropped the deleted folder, which still resumes. **Both cases run now** |
| `test_under_a_launcher_the_output_folder_names_the_run` resumes the reference | Justified, but no test was left for the note "a store of its own". **`test_following.py` checks it now** |
| `ResumeSearch` went from 24 seeds to 12 | Looser, and the commit gives no reason. It hides no failure: seeds 12 to 24 pass, in 33 s on a busy host. Left, to keep the test quick |
| `BestFirst`, `Quorum`, three copies of frames, a store for each finished job | They follow fixes, and are as exact as before |
| `request_test` and `test_promise.py` expect the whole pass to be given up | They follow a fix. The checks on errors and bits are the same |
| `test_a_run_outranks_a_shorter_trial_with_more_starts` verifies fewer folders | Justified: the trial's mark is rightly a second run |
| `going_back_test` expects 64 from a step after the client's exception | It follows a fix, and is as exact |
| Test steps: 80 to 120 in `checks_test`, one more in `identity_test`, the kick in `verdict_test` | Looser by what the fixes cost. Each still has an upper limit |
| `SHADOW` and `DARK` are darker, and in double | Justified: the old first pass is within its limits, and the tests need one that fails |
| `Pond` protects losslessly unless told | `Basin` still rounds. No other test of it counted on a rounded state |
| `large_test` receives into folded memory | Justified: planes at one address are refused now. Sizes and offsets are the same |
| `test_layers.py` lets `base/process.cpp` do I/O | Looser by one named file, which is no codec or protocol |
| An archive that names a file stops only a fresh start | It follows a fix, and checks the restart too |
| `test_a_store_that_cannot_be_read_is_not_followed` damages only the state | Stricter: it passed without its fix before |
| `test_acoustic.py` lost `--edges` | The option is gone |
| Wording in `isolation_test`, the layout in `record_test`, helpers moved to `turn_job.hpp` | No check is lost |
