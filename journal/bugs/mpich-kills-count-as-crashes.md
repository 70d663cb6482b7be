# Under MPICH, kills counted as crashes

A model that tested 0.5 (stress) found it. Script: `mpich_kills_count_as_crashes`.

**How it showed.** Three kills with no progress between them ended the job with 9.

**Cause.** Hydra returns the bare signal, where others return 137.

**Fix.** A rank says that it runs under Hydra, and 9 is then a kill, unless a rank has given a code.

**Test.** `test_9_is_a_kill_only_from_mpichs_launcher`.

**Cost, and what is left.** Hydra ORs the ranks' codes, so a kill whose peers abort first still counts in full.
