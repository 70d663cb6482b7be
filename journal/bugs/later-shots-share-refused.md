# Only a job's first shot could resume its share on other ranks

Script: `second_shots_share_refused_on_other_ranks`, found by a model that wrote programs from the manual.

**How it showed.** Each shot had a fingerprint, and `Bytes` that began with a value of the rank's. The second shot was refused on other ranks.

**Cause.** Such bytes cannot be compared, and may hold a stack. So no fingerprint vouched for them once an earlier run had used their name.

**Fix.** It does if that earlier run is the same as in the first start, with the same pass and steps. Whatever it has handed on is then the same too.

**Test.** `test_a_later_shots_sum_resumes_on_other_ranks_after_the_same_shots`, in which a shot that is left out is still refused.

**Cost.** None.
