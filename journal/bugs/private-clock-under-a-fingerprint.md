# A fingerprint hid a solver's private clock

Script: `clock_with_fingerprint`. A model that tested 0.3 found it.

**How it showed.** A step counted the time itself. The test steps moved that clock on, so a late source fired early, and a lossless run ended
75 times the tolerance from the same program's run with no store.

**Cause.** The sweep finds such a clock, but an exact run with a fingerprint skipped it. Later it swept the first 512 steps, or a
sixteenth. That made the script pass, whose source fires at step 200, but not a source at step 1,000.

**Fix.** Every run with a store sweeps all its steps, unless it is `validated`.

**Test.** `Watch.RefusesALateSourceOnAPrivateClockInSpiteOfAFingerprint`.

**Cost.** One local step, with no exchange, for each step of a `step(n)`, at each start by hand. An `advance` needs no sweep.
