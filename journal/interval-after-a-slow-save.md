# The interval after a save that the steps wait for

With an interval of 1 s and an archive whose every `fsync` took 0.3 s, `sbx-wave` took its 1,500 steps, and had not ended 60 s later. In the audit each save waits for the
archive. The interval counted from a save's start, so the next was due at once, and each save bought one test step.

The same holds wherever the steps wait: the saves of runs in turn, a save for an inner run, and coding that outlasts the interval.

| Option | The whole job | Verdict |
| --- | --- | --- |
| Count the interval from the save's end | Not measured | A wait of 10 s would still buy only 1 s of steps |
| **The steps get at least as long as they have waited** | 18 s, with 2 saves of the last step | Chosen. Waiting takes at most half of the time |
| That, and test steps do not wait for the archive | 14 s and 18 s, with 2 saves | Taken out again |

With the default interval the job took 17 s. These are single runs on a busy machine, so they differ by no more than their noise.

I expected the third to matter most. But each commit leaves a mark in the archive, behind the pieces that are being written there: with the archive held up, a
save of test steps waited 30 s for that mark. So it gained nothing that could be measured, and left the archive further behind.
It came back for 0.8, since [the lab's archive takes longer than a start lasts](bugs/the-archive-held-up-the-labs-job.md).

The cost is that a failure may lose as much work as one save takes, where the interval is shorter than that. Saves by `every_steps`, for a stop and for an inner run are not put off.
`tests/checkpoint/test_slow_saves.py` makes each save slow, and checks the gaps between them.
