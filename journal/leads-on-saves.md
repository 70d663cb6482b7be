# Leads on saves, stops and runs in turn

Models that tested 0.3 and 0.4 left these suspicions. A model then tried each on real processes.

| Lead | Try | Outcome |
| --- | --- | --- |
| A hung archive or output disk | Each on its own ext4, frozen after the first archived save, under `sbx node` with a patience of 2 s | Does not happen. The job says so, and exits with 0 after 7 s |
| The same under plain `mpirun` | The archive frozen | Open: `hung_archive_holds_mpirun`. The run finishes, but `mpirun` cannot reap a rank whose thread is blocked in the kernel. Only disk work in another process would avoid that |
| The wait for absent machines hears no stop | `stop_unheard_in_wait` | [Mended](bugs/stops-that-came-late.md) |
| Each start copies a series, or all kept sets, to the archive again | A stop at step 150 of 300, and a resume | Does not happen. All 16 pieces that stayed kept their inodes and times. A start does read them again, which the first wall-time margin leaves out; that was not tried at size |
| Ranks of two versions in one `mpirun` | 0.3 and 0.4, in both orders | No hang. It ends at once with 70, in making the `Run`, but the message blames MPI or the network. [Mended later](bugs/ranks-of-two-versions.md) |
| Each `Run` clears the stop, and starts its own clock | `stop_between_shots`, `wall_time_of_a_survey` | [Mended earlier](one-stop-for-the-process.md) |
| The archives of runs in turn have no save in common | A test | [Mended](bugs/archives-of-partners-differ.md) |
| A long run with a new partner in each window is refused | A test | [Mended](bugs/windows-after-a-second-pass.md) |
| A lossy run beside a loop on `end_step` gets 75, and then 64 | A script and a test | [Mended](bugs/second-pass-beside-end-step.md) |
| A younger run that is closed without `finish` spoils its partner's checkpoints | `dropped_partner` | Open. See below |
| `room_for_four` and `verdict_fills_the_store` pass only because a lossless last checkpoint now sizes their disks | Disks of four rounded checkpoints and 1 MB | The parked states do yield: every rounded save succeeds, and both jobs exit with 0. The lossless last save does not fit, nor once the verdict's test state |

## A partner that is closed without finish

The restart is refused, so no answer is wrong, but the eldest's steps are of no use to a program that begins both. I found no safe fix, and built none.

| Option | Why not |
| --- | --- |
| Save the run as it is closed | In C++ its arrays may be gone by then, and the turn may be half done |
| Do so in Python alone, which holds the arrays | Its `save` functions may use what the program has closed by then, and the languages would differ |
| Resume it from its last cut | Its remaining steps would meet the eldest's later field |
| Let the eldest save nothing more | A program that skips the younger run at a restart works today, and would stop saving |

## A disk that fails under the initial state

It ended the job with 70 under plain `mpirun`, and cost one restart under `sbx node`. [It is now mended](bugs/failed_disk_holds_initial_state.md).
