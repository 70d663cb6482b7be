# A loss began the tests of the sources again, and other boxes all first checks

Found by a model, in [a run on 128 machines](../turns-of-0-8.md). It had no script.

**How it showed.** With 50,000 steps, one stage of a first start took 71 s there, and may take 150 s on 480 machines. A restart on other boxes also lost every stage, and the sweep's log.

**Cause.** A stage could not have parts. The keys of the stages and of the log had the boxes in them.

**Fix.** Lists of test steps are kept in stages of 16. The sources' stages and the sweep's kinds of step serve on any boxes. [The design](../checks-that-go-on.md) lists every stage of the main job.

**Cost.** The main job's first start has about 210 fewer reductions, and writes its small file about 25 more times. A restart among those 250 steps takes one more.

**Tests.** The last four of `tests/run/test_passed_stages.py`, and the two of `Sweep` with other boxes in `long_checks_test`.
