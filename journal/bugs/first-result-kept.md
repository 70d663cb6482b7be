# A step kept the first result of an exchange that it made in every call

Found by a model that followed up [the cache filled in the sweep](cache-filled-in-the-sweep.md). Script: `first_result_kept_from_the_sweep`.

**How it showed.** From step 60 on, a `step(n)` transposed its source's pattern in every call, and used only the first result. The run ended 97% off with exit code 0, as on 0.5.

**Cause.** That first call was the sweep's, whose exchanges are copies. After a resume it was that of the sum of the steps, which takes sources ahead.

**Fix.** In any local call that may be a step's first, an exchange is real if no real step of this process has started its plan so often. The step is called twice in that way, so that one which drops an exchange is still refused,
and then once more with copies alone. The count is by plan, so the ranks agree with no message, in whatever order each starts its plans.

| Option | Why not |
| --- | --- |
| An exchange is real if it sends new, loud bits | The ranks would have to agree inside `start`, which must not wait for other ranks |
| It is real if the order of plans up to it is new | Ranks may start their plans in different orders, and would then hang |
| First calls deliver NaN, which shows if it is kept | Sound programs abort on NaN, or index by what they receive |

**What is left.** If the pattern takes a use that earlier steps have made, as when it goes ahead of the field through the field's own plan, its first result is still a copy. Such a step reads undeclared memory that has changed, which the client's word rules out.
That is [an open bug](first-result-by-the-fields-plan.md).

**Tests.** `test_a_first_result_that_a_step_keeps_is_real`, `test_it_is_real_after_a_resume_with_no_sweep` and `test_a_validated_step_that_has_kept_a_copy_is_refused`.

**Cost.** Two more calls of each step that has a new use, in each start.
