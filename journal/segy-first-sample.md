# The time of a gather's first sample

**Problem.** The first sample is `u` after the first step, at `dt_s`. The headers said 0, so readers put every event one step early. A model that tested 0.5 (surveys) found that. The delay at byte 109 holds whole milliseconds.

| Option | For a step of 1.3 ms |
| --- | --- |
| Round the delay | Every reader is 0.3 ms early. It is exact for whole milliseconds, within 0.5 ms otherwise, and never worse than before |
| Give the delay revision 1's scalar, at byte 215 | It is right by the standard. But segyio 1.8.3, which Debian 12 has, ignores the scalar, and would begin at 13 ms |
| **Begin with a sample at time 0** | Every reader is right. But sample `n` is then no longer row `n` of `traces.npy`, and programs that rely on that are off by a step in silence |

0.6 chose the first, to keep sample `n` as row `n`, and listed the 0.5 ms as a known issue.

**0.7 chooses the third, where the delay cannot hold `dt_s`.** A gather is read by its headers, so its times must be true, and a shift of 0.3 ms is 5 degrees at 50 Hz.
The field is at rest at time 0, so the added sample is exact. A program that pairs samples with rows meets a trace that is one longer, which shows. With whole milliseconds nothing changes.

**A single run went back to the first option.** Its `traces.sgy` is promised as the rows of `traces.npy`, by name and shape, and a program that compares the two broke on the added sample. No file can have both that shape and true times in every reader: the first row is at `dt_s`, and the only field for that time which readers agree on holds whole milliseconds.
So each file keeps what it is read by. A single run's keeps the rows, and its log and textual header say how the delay was rounded. A survey's gather, and any resampled file, has true times.

A survey skips its finished shots, and would end with gathers of two lengths. So it writes an earlier release's gather again from `traces.npy`, which also serves resampled ones. That replaced the code that patched the headers of 0.5.

**Tests.** `test_segyio_gives_the_times_of_the_samples` and `Folder.AGatherOfAnEarlierReleaseIsWrittenAgain`.
