# Every release leaves a stopped job for CI

**The problem.** Old stores were added to the tests one bug at a time. A list of them showed gaps: only 0.1's exports were held to their bits, and only its archive was resumed.
The builds since 0.4 had one store among them, and 0.4's own examples were not run.

| Option | Verdict |
| --- | --- |
| Build each release in CI | It needs the history, and minutes for each. 0.1 also needs Eigen and segyio |
| Write old formats with today's code | That tests what we believe of them |
| **Pack what each release's own build leaves** | Chosen. Under 100 kB each |

`tests/release/stopped/make.py` stops two lossy jobs by a signal. One is `sbx-wave` under `sbx run`. The other is a client on 16 ranks, with its stores in its folder.
It notes what that release exports. All seven releases then exported the same bits, and resumed from their stores alone and from their archives alone, at the first try.

0.4's manual has fragments, so `tests/release/v04/manual.cpp` puts them around a standing wave, with each upgrade line in a macro. Without those lines it was built against 0.4 and run once, by hand.
The stores that it left there resumed with the upgraded program, in all four loops, with no fingerprint. The upgrade steps were complete, but a reader had to find three among 40 rows. They now come first.
