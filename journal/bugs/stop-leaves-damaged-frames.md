# A stop left damaged frames, though the job had met damage

**Found by** a model tester: `stop_leaves_damaged_frames`. One disk damaged nine snapshots and nine frames. The next job mended the snapshots and gave 75, and two lost machines then took the frames.

**Cause.** Frames are counted by name, and only the scrub reads them, which a stop cuts short.

**Fix.** A stop that waits for its run's copies also reads all frames, if that start has met any bad copy. One that has met none still leaves them to the scrub and to the run's end.

**Test.** `Behind.AStopThatHasMetDamageReadsAllFrames`.
