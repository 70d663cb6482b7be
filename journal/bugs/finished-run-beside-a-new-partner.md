# A finished run kept its image beside a new partner

A model that tested clients found `finished_partner_is_stale`. After a migration had finished, the source's folder was removed and its wavelet corrected. The source then took one step, the receiver none, and the job
exited with 0 and the old image.

**Cause.** A missing partner was refused only while its link was open, and only in a step that both took.

**Fix.** A run that has taken turns with a missing one is refused beside a run that starts afresh, if it has finished or began second. That is checked when their calls alternate, and when the new run
is audited or finished short of its end. Both come before any save. A long run that takes turns with one new run after another is neither finished nor second, so it goes on.

Taking the finished run back was the other option. It would replace a result because of a mistyped folder.

**Test.** `TurnEnds.AFinishedRunIsRefusedBesideANewPartner`.

**Not covered.** A loop that goes by `steps_done` may never call the finished run. And an eldest that is extended beside a new partner makes the same calls as that long run.
