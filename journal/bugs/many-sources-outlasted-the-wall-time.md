# The set-up of many sources outlasted the wall-time limit

A model tester found it in 0.7. Script: `many_sources_outlast_the_wall_time`.

**How it showed.** With 313,600 sources and a limit of 9 s, `sbx-wave` gave 75 well after the limit.

**Cause.** `TailLines` worked out a section for each source, and put each of its nodes in a tree. Nothing hears a stop before the run opens.

**Fix.** Sources with one place in their cells share a section, and the lines along z are found by index. The forces are added in the same order.
On one rank, the job's CPU time fell from 16 s to 8.6 s, much of which is the reading of the run file. The script's job gave 75 after 9.2 s.

**Left open.** The limit is still [not heard before the run opens](../own-work-is-life.md#stops), so more sources, or a slower host, overrun it.

**Tests.** `test_wave_sources.py` holds the forces. No test holds the time.
