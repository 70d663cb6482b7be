# A stop gave up the disks that alone held a finished run's results

A model that tested 0.4 under load found three ways to it. Each stop exited with 75, which lets the disks be wiped, and an image was then gone.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `late_keep_not_archived` | An array was kept after the run's end, and the archive had no room. A later start skipped that shot, and was stopped | The run's end had taken the archive's name out of the roster | A change after the end writes the roster again, unless the archive had the end both before and after |
| `late_keep_stop_after_run` | The same, with a SIGTERM to `sbx node` after the `Run` | The launcher was told only at `finish` | It is told after each such change |
| `teams_stop_hides_skipped_shot` | Teams took shots side by side. One shot's end was not archived, and a restart skipped it | Only a run on all the job's ranks looked for other runs, since another team may be archiving just then | A team looks too, at the runs whose last start has ended |

**Tests.** The three of `test_late_results.py`.

**Cost.** One more write of the roster for each `keep` or `erase` after the end that is not archived. A team's stop lists the other runs in its stores.

**Not covered.** Under plain `mpirun`, a team sees only its own machines' stores. If no run of this start is on a skipped shot's machines, nobody looks there. That was not run.
