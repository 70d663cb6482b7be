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

A survey skips its finished shots, and would end with gathers of two lengths. So it writes an earlier release's gather again from `traces.npy`, which also serves resampled ones. That replaced the code that patched the headers of 0.5.

**Tests.** `test_segyio_gives_the_times_of_the_samples` and `Folder.AGatherOfAnEarlierReleaseIsWrittenAgain`.

## Tried again, and undone

The added sample breaks a program that expects `traces.sgy` to have the shape of `traces.npy`. So "Let a launcher remember its job's inputs, and keep a single run's SEG-Y rows" gave a single run its rows back, with a rounded delay and a line in the log.
No file can have both that shape and true times in every reader, since the only delay that readers agree on holds whole milliseconds. But a shape that differs fails loudly, and has an upgrade step, where times that are up to 0.5 ms off are a wrong answer. So that change was undone.
