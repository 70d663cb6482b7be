# A failed disk was tried again in every round

A model found it while testing the fixes: `failed_disk_is_tried_for_ever`. One failed disk of four failed every save, if its machine had two
ranks. [The fix for parked states](parked_states_fill_the_store.md) had caused it.

**Cause.** A machine was tried again if any of its ranks said that it had made room, and all were asked again if any had failed to. One of
each used up the eight rounds.

**Fix.** Each rank's answer counts once, and such a round is not one of the eight. Only a full disk is asked at all, so a slow one is not
read while a save waits.

**Test.** `Copies.SavesGoRoundADiskOnWhichOnlySomeRanksCanMakeRoom`.
