# What testers of the fixes found, and is still open

Models found these while they tried to break the fixes. Each script is in `tests/known/cases`. None has had a real attempt yet.

| Script | How it shows | Cause | Is it new? |
| --- | --- | --- | --- |

`stop_during_relaunch` and `segy_outlasts_wall_time` passed after their fixes, but each failed in a later run of all scripts under load. See [the leads on the launcher](../leads-on-the-launcher.md) for the first.

The other scripts of `tests/known/cases` that no report names were written by a model from what the authors of the fixes said they had left. The README describes each.

`fft_long_side` has the cause of `long_line_taken_for_stall`: finding edge modes is quadratic in the side. `auto_stays_raw_2` and `trace_window_over_2gib` likewise share their namesakes' tests.
