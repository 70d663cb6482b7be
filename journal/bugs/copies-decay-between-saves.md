# Some stored copies were never mended

**Found by.** A model that tested 0.5 (leads): `finished_shot_unrepaired_during_the_next`, `frames_unmended_with_checkpoints_off`; A model that tested 0.5 (saves): `damaged_frame_of_fallback_never_mended`.

**How it showed.** Disks lost their pieces one after another, with time between. A finished shot was lost, and so were the frames of a run with checkpoints off. A fallback's damaged frame failed `sbx verify` for good.

**Cause.** Other runs were mended only at a job's start, and frames only by a save. A fallback's own parts were left out.

**Fix.** A run that finds a copy of its own missing or damaged mends the other runs too. With checkpoints off it scrubs by the clock. A start mends the fallback's parts.

**Test.** `test_lost_copies.py`.

**Cost.** With checkpoints off, a run that has stored frames or arrays rereads at least 1 MB of them on each rank every second.
