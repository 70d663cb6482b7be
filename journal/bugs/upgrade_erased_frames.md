# Frames that 0.2 had erased passed for lost

A model that tested 0.3 found it: `upgrade_erased_frames`. One start with a machine away left the store refused for good.

**Cause.** Format 2 has no word for an erased part, which only lacks its files. That was believed only with no machine absent. Otherwise the
part was saved as missing, in a format where nothing infers it again.

**Fix.** A part with no file here is erased if one of its holders is here with the manifest, since that disk was not wiped.

**Test.** `test_frames_that_0_2_erased_are_not_missed_while_a_machine_is_away`.

A store on which 0.3 has already made this mistake still says that the frames are missing, and nothing tells that from a real loss. Its
program must erase them before its end.
