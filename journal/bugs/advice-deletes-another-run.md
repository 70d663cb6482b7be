# A message's advice deleted another run

Scripts: `advice_deletes_another_run`, `advice_deletes_the_original_of_a_copy`. Found by a model tester of 0.7.

**How it showed.** To delete the named path on each machine took a finished run with it.

**Cause.** The path was one machine's. Others may keep another run there.

**Fix.** The message names folders by the run's id, and so does the manual. A copy with its stores inside has its original's id, which the first fix missed, so there it names that folder's stores.

**Test.** `test_that_advice_spares_a_run_which_other_machines_keep_in_that_place`, `test_a_stop_finds_a_skipped_shot_whose_stores_lie_in_its_folder`.
