# A low `memory_factor` was passed

Script: `memory_of_small_ranks`. Found by a model that tested an earlier release.

**How it showed.** Eight small ranks of `sbx-wave` took 1.35 times raw's memory, with a factor of 1.1.

**Cause.** The factor only limited the histories. With none, compression still takes about 3.6 MB a rank and two fields, for the checks and the codec.

**Fix.** If the factor leaves any rank less than that, the run sends raw data and says so. A stored run keeps its lossy steps. The default factor always has that room.
On three grids, with fields of 0.03 to 4.7 MB a rank, factors of 1 and 1.25 took 1.22 to 1.36 times raw's memory, and now take 1.01 to 1.06.
By `edges`, the two smaller grids still take 1.14 times.

**Cost.** A factor of 1.25 or less now means raw exchanges.

**Test.** `test_a_run_with_no_room_goes_on_raw_and_keeps_its_lossy_steps`.
