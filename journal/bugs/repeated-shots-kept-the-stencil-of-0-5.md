# A repeated shot kept the positions of 0.5

Scripts: `repeat_in_new_folder_keeps_a_shot_of_0_5`, `removed_folder_keeps_gather_of_0_5` and `second_pass_keeps_positions_of_0_5`, found by a model that tested upgrades.

**How it showed.** A shallow survey of 0.5 was repeated, as the changelog advises. Its gathers were still 1.4 to 1.8% off: all of them if the folder had been removed, and in a new folder the shot that 0.5 was stopped in.

**Cause.** Any store that a start might follow made `sbx-wave` take the problem as 0.5 did.

**Fix.** A folder that was removed counts as a new one, so it follows only a run with steps left. A folder of another name does not follow even that, if the shot has a point within half a cell of the surface.

**Not changed.** A second pass in the run's own folder keeps its positions, as the third script shows. A stored run goes on as it began, and other positions are another problem. The log said "unless you start over", which a second pass also does. It now names a new folder.

**Test.** `test_a_removed_folder_of_0_5_gets_exact_positions`. `test_its_removed_folder_does_not_keep_those` has a shallow shot.

**The first fix fell short.** A model that tested the operator's tools (field) wrote `removed_shot_of_0_5_is_not_started_over`. A removed folder of the same name still followed an unfinished shallow shot, and ended 1.66% off. It now has the same weak tie as a folder of another name.
