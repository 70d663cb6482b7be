# A finished run that the loop never called kept its image

A model left this as a lead of [an earlier fix](finished-run-beside-a-new-partner.md), and another reproduced it. After a migration the source's folder was removed and its wavelet doubled. The loop went by `steps_done`,
and the job exited with 0 and the old image: 9,455 for 18,910.

**Cause.** A missing partner was noticed only in the finished run's calls, and it got none.

**Fix.** There are two signs. A manifest lists where its partners' folders lay, relative to its own. A run that it does not know, in one of those folders, is refused as soon as both have begun.
And a new run that is finished with no step at all is refused beside a finished one whose partner is missing. That holds for older stores and any folder.

**An option that lost.** Refusing any new run beside such a one. A later stage may open a finished run without its partner, only to read it.

**Test.** `TurnEnds.AFinishedRunThatTheLoopNeverCallsIsRefusedBesideANewPartner`. **Cost.** Manifests of format 6, with 8 bytes for each partner.

**Open.** A partner in a new folder that is stepped alone makes the same calls as that later stage (`partner_in_a_new_folder`).

From 0.5 on, see [how runs in turn end](../ends-of-runs-in-turn.md).
