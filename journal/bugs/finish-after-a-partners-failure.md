# A run saved alone after its partner had failed

Models found it while testing the work on surveys. In `finish_after_partners_exception`, one run's step raised and a `finally` finished both. The survivor saved
step 56 alone, and every later start was refused, though the cut of step 50 was whole. In `turn_one_failed_last_save` a full disk did the same to a run's last save.
In the tester's random surveys, an inner run failed and the outer one saved a step whose image term was never added.

**Cause.** A failure only spoilt the mark between the two. That helps if the eldest fails. If it survives, it is restored first, from its newest checkpoint.

**Fix.** A failure ends every run that has taken turns with the failed one. A failed last save of such a run is a failure too, so the job goes on from the last
cut. And `finish` saves nothing if another run has failed since this one's last step, unless one has begun since, as in a retry. A model that tested the fix
showed that it also stopped a run that had passed its audit (`finish_after_other_failure`), so those are exempt.

`turn_one_failed_last_save` still ends with 70: it frees the disk only after `finish` has returned, so the disk now stays full. Nothing is lost, but the script does not show that.

**A second try.** `second-set/finish_after_exception` catches its own exception and calls `audit` again. That gave 70, which asks a launcher for a restart.
It is a mistake in the program, so it now gives 64, as does a step after any other end. `finish` keeps the first code: it often stands in a handler, and
a passing fault must not end the job for good.

**Tests.** `TurnEnds.AnExceptionEndsThePartnersToo`, `APartnersLastSaveMayNotFail` and `AnOuterStepIsNotSavedAfterAnInnerRunFailed`. **Cost.** One reduction in `finish`.

**Not covered.** An exception of the client's own between two steps: see [finish-in-a-handler.md](finish-in-a-handler.md).
