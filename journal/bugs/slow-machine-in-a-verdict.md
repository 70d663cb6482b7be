# A machine that turned slow in the verdict was never replaced

Scripts: `slow_in_verdict`, `slow_in_verdict_2`. A model that tested 0.3 found them.

**How it showed.** Other tenants took most of one machine's core as a coda or a twin began. It lasted for minutes, while a spare was idle.

**Cause.** Only real steps were timed.

**Fix.** The steps of an audit, a coda, a kick and a twin are timed too, and go to the same policy. They can be saved, so the job changes machines as it does between real steps.

**Test.** `Verdict.NamesAMachineThatTurnsSlow`, which has a clock of its own.

**Cost.** One sum over the ranks for every 8 such steps.
