# A step that a partner had saved in part was taken again

A model left this open with [an earlier fix](partner-saved-in-its-step.md). Script: `step_within_a_partners_step`.

**How it showed.** A loop on `end_step` updated its field, stepped a driven run, added to an image that was a field too, and called `end_step`. After a kill the field was 41 for 40, with exit code 0.

**Cause.** The cut came in the driven run's `step`, after the update. A first start cannot do better, since these two loops make the same calls on the same values, and need different cuts:

```
loop: f; step; g; end_step                  if first == 0: f;  loop: step; g; end_step; f
```

**Fix.** They differ at the resume, where only the first does `f` again. A checkpoint now lists the arrays that had changed between `end_step` and the partner's save.
If one of those changes again between the restore and the first `step`, the resume is refused with 64, before anything is saved. The manual already asked for the `step` to come first.

| Option | Verdict |
| --- | --- |
| Refuse any change between the restore and the first `step` | A loop may fill its halos there, and add to an image after `end_step` |
| Put the arrays back at that `step` | Work arrays that `f` has derived would stay wrong |
| Save at both calls, and choose at the resume | The restore comes before the sign |
| **Refuse a change to the same array** | Chosen |

**Tests.** `TurnEnds.AStepThatWasSavedInPartIsNotTakenAgain`, and `WorkOnAnotherArrayAfterTheRestoreIsNoSuchStep` for the sound loop near it.

**A regression.** A model that tested the fix worked out a field with a bound of its own again after the restore, and was refused (`derived_field_refuses_turns`). The checkpoint had rounded it.
Such arrays are now left out. The test is `test_a_rounded_field_may_be_worked_out_again_before_the_first_turn`. A lossless one that comes out with other last digits, as on other ranks, would still be refused. That was not run.

**Cost.** The ledger's format is 9. One more checksum of such a loop's arrays at each cut. The loop still cannot resume. Checkpoints of format 8 have no list, and resume as before.
