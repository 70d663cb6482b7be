# A repair left a series' list on one machine

Script: `repair_leaves_a_series_list_on_one_machine`, found by a model that tested the operator's tools (field).

**How it showed.** A shot began on two machines and ended on three. One was lost, and the next job repaired that shot. A second loss still cost its early frames.

**Cause.** A run keeps each part's list on a majority, so the third machine never got the early ones. The repair of a skipped run gave lists only to machines that lacked the manifest.

**Fix.** The repair counts the lists too, and gives each to every machine that lacks it.

**Test.** `test_a_machine_that_joined_a_shot_late_gets_the_lists_of_its_frames`.
