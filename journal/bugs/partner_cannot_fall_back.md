# Runs in turn could not fall back by one cut

Models found it while testing the work on surveys: `turn_partner_cannot_fall_back`, `partners_newest_is_lost`. Two lost machines took a
piece of the younger run's newest checkpoint. The job ended with 64 at every start, with the cut before still there, or with a piece of the
elder gone from that too.

**Cause.** The eldest chooses the cut before the others exist, and nothing could make it choose again. And each run picked its partners only
against its own parent, so runs that were out of phase used every pair in every cut.

**Fix.** A state with links gets the copies of a kept array, so two machines cost such runs nothing. If a younger run still has no
checkpoint for the cut, but has one for the elder's parent, it leaves a veto in the elder's stores and exits with 70. The next start passes
over a vetoed checkpoint, as long as it can read an earlier one.

**Test.** `test_runs_in_turn_outlive_two_machines_and_fall_back_together`.

**Cost.** Runs in turn store and send a third copy on four or more machines. A fall back takes one more start, so `partners_newest_is_lost`
passes only if it gives the command once more.
`turn_partner_cannot_fall_back` kills all holders of a piece, which are now three of six machines. It passes if it kills two.

| Option | Verdict |
| --- | --- |
| One shift for all runs of a cut | Their ranks may differ, and each would need the others' parents to place its third copies |
| The eldest reads its partners' stores first | It does not know their folders, which may have moved |
| Take the eldest back in the same process | Its `Bytes` are loaded, and the program has been told its step |
| Delete the eldest's newest manifest | A machine that returns may complete the cut, and the one before may be lost by then |
