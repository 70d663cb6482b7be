# A mount with nocto was used in silence

Marks, rosters and claims are files that one machine replaces and another opens. With `nocto`, an NFS client may answer that open from its cache.
A run now reads `/proc/self/mounts` on every rank, and is refused if its store, folder or archive is on such a mount. Links are resolved only if the machine has one, so a hung disk holds no other start up.

No loss was reproduced, since no NFS server was at hand. `tests/checkpoint/test_mounts.py` gives one rank a made-up table. An automounted share that is not mounted yet is not seen.
