# What testers of the fixes found, and is still open

Models found these while they tried to break the fixes. Each script is in `tests/known/cases`. None has had a real attempt yet.

| Script | How it shows | Cause | Is it new? |
| --- | --- | --- | --- |
| `finished_runs_keep_extra_copies` | A second shot ends with 70 on disks where it used to fit | A running job sheds only its own third copies of frames | Yes. The fix stays, since two lost machines used to lose frames |
| `audit_hears_the_source` | A needless second pass | `validated` skips the sweep, so the audit's noise is not made loud enough to drown a late source. The ledger's peak would give the scale | Yes. The fix stays, since the old audit passed wrong traces |
| `branch_of_a_running_job` | A new folder starts from step 0 | The running job prunes the checkpoint during the comparison | Yes. The fix stays, since a new folder used to take that job's store |
| `early_edit_of_a_step` | An edited yield value is resumed | The experiment needs a step that the run has taken. `early_yield_edit`, its form with `advance`, is mended | No |

`stop_during_relaunch` and `segy_outlasts_wall_time` passed after their fixes, but each failed in a later run of all scripts under load. They stay among the known issues.

The other scripts of `tests/known/cases` that no report names were written by a model from what the authors of the fixes said they had left. The README describes each.

`fft_long_side` has the cause of `long_line_taken_for_stall`: finding edge modes is quadratic in the side. `auto_stays_raw_2`, `slow_in_verdict` and `trace_window_over_2gib` likewise share their namesakes' tests.
