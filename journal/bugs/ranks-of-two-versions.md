# Ranks of two versions blamed the network

A model that tested 0.4 saw it. With `sbx-wave` of 0.3 and of 0.4 in one `mpirun`, a rank said "a broadcast was damaged on its way; check the network".

**Cause.** The first broadcast of a new communicator has had a checksum since 0.4. Nothing compared versions.

**Fix.** A failure there now says first to check the versions. Ranks that get past it compare their version with their options, and exit with 64 if it differs.
A rank of 0.3 that fails first still prints its own message. For `sbx-wave` behind a newer rank 0, that is MPI's, about a truncated broadcast.

**Test.** `Broadcast.ThatFailsAsRanksFirstMeetSuspectsTheirVersions`. The comparison needs two builds, and has no test.
