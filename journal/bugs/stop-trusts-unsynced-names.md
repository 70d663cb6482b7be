# A stop trusted names whose sync had failed

Found by the simulation of surveys, under seed 117.

**How it showed.** The archive gave errors during a copy. A stop found every file and gave 75, and after a power loss there and the wipe the shot could not be read.

**Cause.** A name can be read before its folder is synced, and the test only read.

**Fix.** For a run whose last start did not end archived, the test syncs the archive's folders. The seed passes with that, as do seeds 0 to 699.

**Test.** `Surveys.LoseNothingByAWipeAfterEach75`.
