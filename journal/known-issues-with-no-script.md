# The known issues that had no script

About 25 lines of the known issues had no expected failure. Some had been copied forward since 0.5, and nobody knew whether they still held. We tried to reproduce each, and then mended it, gave it a script, or stated it as a limit.

## Mended

Each test failed before its fix.

| Line | Cause | Fix | Test |
| --- | --- | --- | --- |
| A copy is refused while `SBX_FOLDER=copied` is still set | The line blamed the variable, but the refusal came without it too. A stop before the first save left the branch's mark in the folder, and did not give its stores the folder's name. So the folder passed for a copy of its own run | The mark and the name go together | `test_a_copy_that_is_stopped_before_its_first_step_has_its_own_run` |
| A stop before a retaken stage gives 70 | The second pass was beside the point. The stage's branch was killed before it saved, so its only checkpoint was the original's under a new name. The test of the archives went by names | A branch is archived if the archive has a whole manifest with the same sets. One that has saved still gives 70, and rightly | `test_a_stop_takes_an_originals_archive_only_for_a_branch_with_no_save` |
| A refused team ends the job with 70 or 75 | `mpirun` answers the refusal with SIGTERM, which the other team takes for a stop. The supervisor then took the first rank's code, or the failed stop. Under 75, a batch script would requeue for ever | 64 outweighs 75, and a failed stop that nobody asked for. It permits no wipe either | `test_a_refusal_outweighs_the_stop_that_it_brings_another_team` |
| A stop waits for the correction near the sources | The audit asked for the known terms at once | It has them prepared bit by bit, and stops in between as it does between test steps | `Audit.AStopDoesNotWaitForTheKnownTerms` |

A model that tested these found the first one's twin. A finished run's copy took no step, so its checkpoint still named the original's path, and after a wipe the same command was refused. Such a branch now counts as the folder's own if that has its mark and the inode that was noted with it. The test is `test_a_copy_that_took_no_step_resumes_from_its_archive`.

## Given a script

| Script | Why it is not mended |
| --- | --- |
| `restart_after_another_scratch_run` | A self-test that changes looks like a survey that has skipped a shot. To resume would give the second shot the first one's image, and to start over would drop a shot from a stack |
| `copied_survey_with_cleared_stores` | A copy opens its finished shots, so as to get branches of their stores. The line said any new place, but a moved folder passes |
| `long_double_trap_on_a_thread` | [The x87 unit traps too late](bugs/traps-on-other-threads.md) |
| `memory_of_small_ranks` | [The fixed cost](bugs/memory_of_small_ranks.md) is 3.6 MB a rank. Two ranks on 48 x 32 x 40 took 2.15, 2.26 and 2.67 times raw's memory, and on 128 x 96 x 96 1.12 |
| `second_pass_restarts_exactly` | [The cut is chosen for the first tolerance](bugs/second-pass-in-double-went-exact.md), and a second pass at a few millionths has no room for it while the field is smooth. To be exact is then right. Only planning the operator again would help, and the client owns it |

## Limits, now in the manual

| Line | Why no program could do better |
| --- | --- |
| Three sick machines pass for a bug | [They give the same reports](whom-a-failure-blames.md), and a bug must end the job at some start |
| A host that is down at the first launch | It looks like [a mistyped command](whom-a-supervisor-blames.md). Nothing has been computed, and a rerun loses nothing |
| A disk that fails under the checks or a verdict gives 70 | The real state waited on it, and is lost as with a machine. The launchers go on, as `disk_under_the_waiting_state` tests |
| A deadlock in which every rank spins | The manual had it: polls with no system call look like work. Two ranks that both waited in `MPI_Recv` under `sbx node` were restarted after the timeout, with a run before and with none |
| A whole `cp -r` can be refused | [It has the bytes and times of a torn one](bugs/copy-refused-for-a-status-file.md) |
| Fixed values that are sent and discarded | [Such a step differs from a keeper only later](bugs/first-result-by-the-fields-plan.md). The manual had the rule |
| Slips, flipped bits, a mapping in another container | Broken assumptions, or nothing that a rank can see |
| Drifting speeds, a link that is blamed for processors, teams' short shots | The benchmark is a heuristic, and costs only time |
| A machine that joins, an unarchived shot beside the job, Open MPI's own crash | The first two are designed so, and the manual had them. The last is not sbx's |
| Two lines on stores of 0.6 | They lack what would be needed, and the changelog says what to do. The run with a CPML is still refused, also with a fingerprint or `SBX_ACCEPT_CHANGED_INPUTS=1` |

## No longer seen

- **A hung disk keeps scratch files.** Both scenarios of `disk_under_the_waiting_state/hung` pass with seed 7. A hung disk now gets the deletion, and does it once it wakes.
- **Sources that cancel halt an exact run.** The line came with no script or cause. 30 runs of `sbx-wave` all gave 0: pairs and triples that cancel wholly or nearly, on a node and between nodes, with amplitudes of 1e9 and 1e16, and with a third source elsewhere. We did not find the commit that mended it.
