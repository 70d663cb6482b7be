# `limit_error` did not hold for round-off and the cut of the edge modes

Scripts: `limit_error_edges`, `limit_error_from_rest`. A model that tested 0.3 found them.

**How it showed.** By `edges`, `limit_error(0)` left an error of 4.6e-10 of the energy. A float32 shot from rest passed a cap of 1e-13 of
its final energy 309 times. Both ended with exit code 0.

**Cause.** The cap only stopped the noise. Round-off goes on once a bit is lost, and so does the cut, and `Ledger::overdrawn` held those
against the tolerance alone.

**Fix.** `Run::Impl::doom` also holds the booked error against the cap, and the run starts over exactly if it has passed that.
A cap that is set when the error is already over it, such as 0 in the middle of a run, still only stops the noise. One that a restart
sets before its first step binds in any case, or a kill just after the overdraft would have hidden it.

I considered sending derivatives by transposes while the cap is 0. That changes the order of the uses in the middle of a run, which
the prices do not cover, and it would not have helped the second script.

**The same place.** `Run::step` stops on totals that are some steps old, and `audit` judges newer ones. A rising energy could make those
sound again, so a run could end early and pass. `audit` now also objects on the old totals, if steps are left.

**Test.** `LimitError.HoldsForTheRoundOffThatFaintFirstStepsLeadTo`.

**Cost.** Such a run repeats the steps up to the overdraft.
