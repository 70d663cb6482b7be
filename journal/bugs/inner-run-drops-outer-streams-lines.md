# An inner run's lines were lost from the outer run's stream

Models that tested 0.5 found `inner_run_drops_outer_streams_lines` (loops) and `inner_run_lines_lost_from_outer_stream` (saves). After one stop, a log had 242 of 302 lines.

**Cause.** A resume skips the inner run's saved bodies. The guard against that counts what passes `Kept::before_adding`, which streams went around.

**Fix.** Streams pass it too, so the first start is refused, as it is for a series.

**Test.** `tests/run/test_stored_results.py`: `test_an_inner_run_may_not_write_to_the_outer_one_s_stream`. **Cost.** None.
