# The time of a gather's first sample

**Problem.** The first sample is `u` after the first step, at `dt_s`. The headers said 0, so readers put every event one step early. A model that tested 0.5 (surveys) found that. The delay at byte 109 holds whole milliseconds.

| Option | For a step of 1.3 ms |
| --- | --- |
| **Round the delay** | Every reader is 0.3 ms early. It is exact for whole milliseconds, within 0.5 ms otherwise, and never worse than before |
| Give the delay revision 1's scalar, at byte 215 | It is right by the standard. But segyio 1.8.3, which Debian 12 has, ignores the scalar, and would begin at 13 ms |
| Begin with a sample at time 0 | Every reader is right. But sample `n` is then no longer row `n` of `traces.npy`, and programs that rely on that are off by a step in silence |

No file can be right for that reader. Sample `n` must be `u` after step `n`, so the first one's time is `dt_s`, and segyio 1.8.3 takes that time from one whole number of milliseconds (`open.py`).
Resampling to begin on a whole millisecond would break the same rule as the third option. The rest stays a known issue. The textual header has the exact step.

**Test.** `test_segyio_gives_the_times_of_the_samples`.
