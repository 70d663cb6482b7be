# Finished runs in turn asked for a new start without end

A model that tested clients found `turns_run_again_for_ever`. Two finished runs were given again with a lower tolerance. The image's `Bytes` could not go back in the same process, and every start exited with 75.

**Cause.** The new pass was saved through the group, which finished runs have left. So only the run that was stepped first was saved, and the other loaded its old image again.

**Fix.** Each run that went back is saved. **Test.** `TurnEnds.FinishedPartnersAreAllSavedForANewStart`. **Cost.** Runs that are still a group save their initial states once for each of them.
