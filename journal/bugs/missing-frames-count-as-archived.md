# A stop gave 75 over frames that the archive lacked

Script: `archive_with_missing_frames_counts_as_whole`. Found by a model that tested 0.5 (wipes).

**How it showed.** A job opened a shot while the only holder of a frame was away. After that machine had returned, a stop gave 75, with two frames only in the stores.

**Cause.** The test skipped the parts that a manifest lists as missing.

**Fix.** That exception is gone. No machine can tell a lost part from one that an absent machine has, so it counts as not archived.

**Test.** `test_frames_that_were_once_missing_are_asked_of_the_archive`.

**Cost.** A run that has lost frames for good fails each stop until it is given up, as the message says. A holder that missed the run's last start may not write to the archive, so that run must be opened again.
