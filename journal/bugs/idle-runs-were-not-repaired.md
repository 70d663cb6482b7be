# A finished or stopped shot was not repaired, and later losses took it

Model testers found these. In each, disks were lost one at a time, with a save or a job between. The tests are those of `IdleRuns`, unless they are in Python.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `failed_disks_take_a_finished_shot`, `once_full_job_ignores_failed_disks` | Only damage or a restart began a repair | So does a disk that fails a save and then a patient test | `AreRepairedWhenADiskFailsUnderARunningJob` |
| `refusal_ends_a_finished_shots_repairs` | A start that is refused or killed records no good end | A run is idle too if it is finished or has saved nothing since, and no process holds its store | `AreRepairedAfterAStartThatOnlyOpenedThemHasFailed` |
| `returned_machine_hides_a_finished_shots_loss` | A lost third copy was inferred from the count of manifests | The copies themselves are counted | `AreRepairedAfterAMachineHasBeenAwayAndComeBack` |
| `finished_shot_on_idle_members_is_never_copied` | A repair saw only the machines with ranks | It fetches from idle members, as a restore does | `FetchWhatOnlyIdleMembersHaveStoredOrRescued` |
| `full_disks_leave_a_finished_shot_short_for_good` | Shed copies never came back | They do once the disks have room | `test_extra_copies_come_back_once_the_disks_have_room` |
| `frames_never_regain_their_third_copy` | A manifest from full disks records two copies for frames | Two that the program did not ask for count as shed | `test_frames_that_were_saved_on_full_disks_get_their_extra_copy` |
| `stopped_shot_never_regains_its_fallback` | A repair ignored the parent, so 3 of 28 pairs took both | A piece that would go with the parent gets a third copy | `OutliveAnyTwoMachinesWhileTheyAreStopped` |
| `repair_counts_a_damaged_copy` | A repair went by names | It reads the copies of each piece that it adds to | `CountNoDamagedCopyAsTheyReplaceALostOne` |

Reading the code showed two more. A shot with under half of its stores is now repaired if all its pieces are there (`AreRepairedWithUnderHalfOfTheirStores`), and so is a stopped run's anchor (`KeepTheirAnchorWhileTheyAreStopped`).
