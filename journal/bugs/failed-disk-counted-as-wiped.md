# A disk that had failed a first start later counted as wiped

Seed 2961 of the checkpoint simulation found it.

**How it showed.** One of three disks failed as a run first started, and another was wiped later. With all three back, the start asked for `SBX_FORCE_START`.

**Cause.** The roster named all three machines, though one never got it. Two empty stores of three may have handed the run on.

**Fix.** A run's first roster names only the machines whose stores it has claimed. They are a majority of the job's, and any two later starts still meet on one of them. Later rosters name all, since a disk that fails then may hold an older one.

**Test.** That seed, unchanged, in `RandomSchedules.ChooseBetweenRivalCheckpoints`.
