# An error before a run's first `keep` lost that array

Scripts: `error_before_first_keep_loses_it`, found by a model that tested 0.5 (leads).

**How it showed.** A held loop handled the error and called `finish`. The same command ended with 0, and one of two snapshots.

**Cause.** A lone run with no results yet may be finished in an open body.

**Fix.** The record notes such an end. If a later body keeps an array, `audit` and `finish` refuse the run. `end_here(for_now)` says that the body was whole.
I first refused every saved run that is finished in an open body, unless it has `no_results`. That loses nothing, but 0.5's changelog lets sound programs end so, and 6 of the 29 test programs that I ran failed.

**Test.** `test_a_later_keep_shows_that_an_open_body_may_have_lacked_one`.

**Cost.** One byte in the record.

**Still unseen.** If no later body keeps anything, only `recall` or an export tells that the array is missing.
