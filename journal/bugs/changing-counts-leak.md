# The preload library leaked if a call's counts kept changing

Found by a model that tested the clients of 0.6. Script: `changing_counts_leak_and_slow_down`.

**How it showed.** With no `Run`, a rank grew by 11 to 15 MB in 20,000 steps, and its calls became 2 to 8 times slower.

**Cause.** An exchanger keeps an account of every plan that it has made, and walks them all for each new one.

**Fix.** The library replaces its exchanger after 256 plans. The script now grows by 0.0 MB. Reusing the accounts was not chosen, since a plan's number also orders its letters.

**Test.** `PreloadEngine.HoldsNoMoreMemoryAsTheCountsKeepChanging`.

**Cost.** After every 256 plans, the histories begin again and the link is timed anew.
