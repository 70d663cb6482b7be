# The old records, settled

The journal, the manual and the tests of 0.3 left 52 matters open. A model went through each.
"Passes" means that it ran that script again on 100fb67f. The scripts of mended bugs are not in the repository; each bug's file names its test.
"Known" means that the README's known issues have it, and "earlier" that the result is a tester's and was not repeated.

| Row | Matter | Outcome |
| --- | --- | --- |
| 1 | A medium is changed and put back | Known: `medium_changed_and_put_back` |
| 2 | A source is moved and put back | Known: `source_moved_and_back` |
| 3 | A private clock | [Mended](bugs/private-clock-under-a-fingerprint.md); `clock_with_fingerprint` passes. The README still asks for the client's word |
| 4 | A restart takes another shot's state | [Mended](resuming-without-trust.md); `loop_resumes_another_shot` passes |
| 5 | An energy that is not the true one | [Mended](bugs/energy-leaves-out-an-array.md); `energy_is_pressure_squared` passes |
| 6 | Growth in a few modes passes the verdict | [Mended](bugs/faded-hides-growth.md) where shown; `faded_hides_growth` passes. The odds are known |
| 7 | A Born step reads a lossy background | Refused if the field is live (earlier). A finished series is an input, whose error the manual says is inherited. Not run |
| 8 | The state is changed between steps | [Mended](bugs/state-changed-between-steps.md); `state_changed_between_steps` passes |
| 9 | A restart has one frame too many | [Mended](bugs/mended-by-the-work-on-surveys.md); `next_steps_results_in_checkpoint` passes |
| 10 | The traces' noise reads low | [Mended](bugs/audit-missed-late-noise.md); `audit_deaf_to_halos` passes. The single draw is known |
| 11 | `supervise` takes a launcher's 0 | [Mended](bugs/supervise_takes_zero.md) once a rank has started; `supervise_takes_zero` passes. The rest is known: `supervise_passes_empty_launch` |
| 12 | An idle node reports an earlier success | [Mended](bugs/idle_node_exits_0.md); `idle_node_exits_0` passes |
| 13 | A sleeper joins the next job | [Mended](bugs/sleeper_keeps_environment.md); `sleeper_keeps_environment` passes. A job whose nodes were all killed is known |
| 14 | Wiped machines reopen an old run | [Mended](bugs/wiped_machine_reopens_old_run.md); its script passes |
| 15 | A rename between folders; NFS | Not seen in 159 power cuts on xfs, btrfs and ext4 (earlier). NFS is untried, and known |
| 16 | Both copies in one rack | [Mended](bugs/rack_holds_both_copies.md); its script passes |
| 17 | A mistyped tolerance | [Mended](bugs/mistyped_tolerance.md); its script passes |
| 18 | Traffic is not authenticated or encrypted | Known |
| 19 | `MPI_Alltoall_c` under the preload library | [Mended](bugs/preload-ranks-part-ways.md): `test_ranks_may_make_one_call_in_different_ways[counts]`, which needs MPI 4 |
| 20 | Blocking between `start` and `finish` | Known, and [no fix was found](bugs/blocks_between_start_and_finish.md) |
| 21 | Hangs that are never restarted | [Mended](bugs/hang_with_logging_helper.md) for a helper that logs; its script passes. A busy loop or a polling wait outside a `Run` is known: `busy_loop_outside_a_run` |
| 22 | A cut of the ranks' traffic alone | [Mended](bugs/firewall_on_one_machine.md); its script passes. A firewall that rejects new connections is known: `firewall_rejects_the_ranks` |
| 23 | Three sick machines in turn | [Mended](bugs/three_sick_in_turn.md); its script passes |
| 24 | New folders at each start; unnamed shots | [Mended](bugs/progress_of_several_runs.md); both scripts pass. Two runs a start were [mended later](bugs/progress_by_results.md) |
| 25 | `supervise` and work on other hosts | Known: `work_on_another_host` |
| 26 | Long steps miss a save's deadline | [Mended](bugs/long-steps-missed-the-deadline.md); `long_steps_miss_the_deadline` passes |
| 27 | A disk that is full at the start | [Mended](bugs/archive-not-mended.md); `full_at_the_start` passes |
| 28 | Requests in flight at `MPI_Finalize`; the thread level | No harm in 33 runs (earlier). The manual asks to destroy the `Run` first, and sbx's own threads never call MPI |
| 29 | A node vanished under packet loss | Not seen in 40 spells of loss (earlier) |
| 30 | An error on only some ranks | [Mended](bugs/error_on_one_rank.md); its script passes. Going on with the same `Run` is known: `run_used_after_an_error` |
| 31 | A run file that needs 2 GB to parse | [Mended](bugs/run_file_edit_reaches_restart.md): it is refused. `run_file_memory` passes |
| 32 | Every rank, or only rank 0, reports the energy | Does not happen: `total_energy` and `energy_on_rank0` pass |
| 33 | An output or a dummy that is a copy | Mended for [Python](bugs/bindings-dropped-data.md) and [Fortran](bugs/fortran-copies.md); both scripts pass. A small component is known: `fortran_component_is_a_copy` |
| 34 | Guesses about model files | [Mended](bugs/model_guesses.md); its script passes. A plain `z` from 0 is a depth, as in the run file |
| 35 | A wrong operator in `Run::pair` | Not seen in 10 runs (earlier). A related fault is [mended](bugs/pair-after-a-lone-use.md), and `pair_after_one_way_use` passes |
| 36 | The measured round-off is not saved | Not seen (earlier): [each start measures it first](leads-on-accuracy.md) |
| 37 | A resume accepts a small edit | [Mended](bugs/edits-before-a-resume.md); `resume_soft_soil` passes |
| 38 | No run on 1,000 machines | Untried for lack of machines. The README gives the sizes that were run, and docs/scaling.md says so |
| 39 | A missed time budget | [Mended](bugs/time_budget_is_missed.md): `Exchange.ABlockThatIsCodedTooLateGoesRaw`. The script still counts four test steps, [as a second reader confirmed](changed-tests-checked-again.md) |
| 40 | A slow machine is not named | Known. Not tried again: the host was too busy to time it |
| 41 | `memory_factor` on small ranks | [Mended](bugs/auto-took-memory-for-its-train.md) where the default was passed. A lower factor is [known](bugs/memory_of_small_ranks.md) |
| 42 | `sbx plan` is too hopeful | Known |
| 43 | Trapped noise in a fading field | It happens, against the energy that remains. The promise is against the peak, and the manual puts this outside it |
| 44 | An old `summary.json` | [Mended](bugs/stale_summary.md); its script passes. An idle machine is known: `idle_machine_keeps_old_summary` |
| 45 | Growing logs; mistyped switches; packages | The switches are [mended](bugs/mistyped-switches.md). The log and the steps' times are history that is kept on purpose. docs/install.md says that two packages are untried |
| 46 | A restart in a second pass by `fft` went exact | [Mended](bugs/second-pass-in-double-went-exact.md). `two_passes_then_extend/mpirun` and `two_passes_restart_after_every_save` pass by `fft` with seed 7. The [third pass](running-the-noise.md) by `edges` was not run again |
| 47 | Two scenarios were wrong | Mended: one allows the slow machine's replacement, and each `mpirun` has its own scratch folder. `slow_machine/link` and `two_jobs_race/0` pass with seed 7 |
| 48 | Stable solvers fail the verdict | Seed 1016 passes, and [1601 has a real gain](leads-on-accuracy.md) (earlier). The answer is right, and the second pass is known |
| 49 | `mpirun` loses an exit code | Known. `sbx supervise` kept the 66 in 6 of 6 runs (earlier) |
| 50 | Weak spots of the tests | No fault of the product. `Rig.slowed` still throttles less than it says, and the manual gives the measured figure. The changed scenarios have had their second reading. No test was added |
| 51 | What the campaign does not cover | Still so, as docs/fault-tests.md lists. The thread sanitizer was not run for this |
| 52 | Long float32 FFT runs did not balance | Not seen in three runs of 50,000 steps (earlier) |
