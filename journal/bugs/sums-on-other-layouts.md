# A sum counted terms twice on more ranks, or was refused on other boxes

Scripts: `handed_sum_counted_twice_on_more_ranks`, `sum_of_step_0_counted_twice` and `sum_refused_on_other_boxes`, found by a model that tested the clients.

**How it showed.** Sums ended 25% and 4.4% too high with exit code 0. A sound resume with a moved cut was refused as another problem.

**Cause.** New ranks kept whatever an earlier run had left them, though a run that was taken again leaves real terms. They were not emptied at step 0 either, since only a later pass's start was thought to be saved there. And first bytes were held to be comparable whenever the number of ranks was the same.

**Fix.** New ranks keep only what an earlier run's restore has dealt them, with no step since. A first pass's step 0 counts like any other. For a share, other boxes count like other ranks.

**Test.** `test_the_terms_of_step_0_count_once` and `test_the_terms_of_a_shot_that_is_taken_again_count_once`.
