# Changed tests, checked a fourth time

A model that wrote none of the changes read those made to existing tests since 100fb67f, with their commits and the journal's reasons. It ran nothing.
It found no change that hides lost data or a wrong answer. Three checks are less strict, and one test accepts a repeated step.

| Test | What changed | Verdict |
| --- | --- | --- |
| `resume_search_test`, `basin.hpp` | The reference takes each start's last digits from the step at which that start began | Justified. Seeds, draws and limits are the same, the reference is still exact and unbroken, and an edit still applies to all of it |
| `Schedule::run_last_job` | One lost disk, beside one that has been full and blank from its first start, may need a forced start | **Less strict**, but justified: the two look alike. The refused start must still change nothing, and the forced one is still judged. As before, one disk that is harmed twice counts twice |
| `Verdict.NamesAMachineThatTurnsSlow` | It must name the slow machine, for its processors or its link | Stricter about the machine, **less strict** about the cause |
| Checker: two processes as one rank | Starts are told apart by the number that each process ended with | **Less strict than it need be.** It also splits a start that had no rival, if its ranks end with different numbers. Only a number under which a rank ran twice needs splitting |
| Checker: manifests | Reads up to version 6 | As strict |
| `test_a_stop_in_an_inner_run_keeps_the_outer_steps[groups]` | Resumes at step 2, not 3 | **Accepts one repeated outer step**, the [recorded cost](bugs/first-keep-of-an-inversion.md) of a fix for lost data. The step and the result are still compared exactly |
| `test_a_kill_loses_nothing_of_a_younger_run_that_has_finished` | Resumes at step 14, not 10 | Stricter |
| `HalfDoneOrFinished/Stored.*` | A result of 50 steps gives up 50, not 100 | As strict. The old figure was [the bug](bugs/short_result_is_replaced.md), and the limits on the error stay |
| `items_test`, `room_test` | A link to `/dev/full` stands where the drafts were | As strict. A folder that is merely gone is now made again, so the link keeps the fault |
| `test_wave_outputs` | A snapshot is also changed in place, and must be written again | Stricter |
| `mixed_calls` | Shared code, and a lossless `pool` case | As strict: `threads` keeps `automatic`, and all compare bits |
| `damage_test` | The damaged size is a variable | As strict. The new test puts it back |
| `outputs_that_are_copies` | Four more calls that must be refused, and two that must not | Stricter |
| `Items.WithAFewValuesThatBeat...` | A lone array that beats is refused | Justified. The sound case stays, beside a field |
| `record_test`, `spectrum_test`, `count_in_ring`, `test_handed_bytes`, `turn_ends_test` | More cases, format 8, and helpers moved to a header | As strict. Version 7 is still read; only the last is written |
| `survey_killed_again_and_again` | The second team is held in the first start | As strict: every kill is still made |
| The launcher's simulation, `fake_solver`, `pulse_test`, `any_command_will_do` | Commands count from 1, and new inputs that are off by default | As strict. The planted bug is the same |
| `checkpoint_simulation_test` under a sanitizer | Its sample is a property of the test | The same filter and count as the script had |

## Tests that the clock or a race may steer

These come from reading. None was seen to fail.

| Test | Risk |
| --- | --- |
| `test_a_stop_before_the_run_keeps_the_disks_that_the_last_job_needed` | It removes the archive's folder and puts a file there in two calls, while the run is alive |
| `test_the_first_run_to_stop_waits_for_those_that_get_on[coupled]` | A stall timeout of 6 s, on a busy host |
| `test_a_local_job_ends_even_if_a_nodes_disk_has_hung` | A timeout of 2 s, and half the usual patience |
| `test_a_job_is_not_fenced_by_a_clear_out_of_empty_folders` | The clear-out and the signal come at a moment of the start that varies |
| `test_a_clock_in_them_neither_hides_a_step_s_work_nor_passes_for_it` | It saves the real time, whose text varies in length |

After this reading, the checker splits only a number that two starts claimed, and the test of an archive that is left behind renames its folder in a loop.
