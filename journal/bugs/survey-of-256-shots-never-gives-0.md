# A survey of 256 shots never gave 0

Script: `survey_of_256_shots_never_gives_0`. Found by a model tester of 0.7.

**How it showed.** After the archive was moved, a spare doubted each shot. All doubts were settled, and each job gave 70.

**Cause.** A message holds 256 doubts, and a full list counted as a failure.

**Fix.** Doubts go in batches, by run. Each costs the nodes one more round of gossip, and no reading.

**Test.** `Endings.ASparesDoubtsAreSettledHoweverManyTheyAre`.
