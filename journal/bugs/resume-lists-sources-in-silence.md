# A resume with no test steps was ended as stuck while it listed its sources

Found by a model tester. A run with no test steps and a slow `sources` was stopped or killed late. Each later start was ended by the stall timeout, and the job gave 70. The scripts were `resume_replays_sources_in_silence` and `long_source_list_stalls_each_resume`.

Such a resume asks for the amplitudes of every stored step, to compare them with the store's sums. That loop gave no sign of life, and heard no stop.
It now gives one for each step, and listens for a stop at the same gaps as the lists of a run with test steps. Both scripts pass.

The list still grows with the stored steps. Its sums are for each source over all steps, so [no sample](../listing-the-sources.md) can be held against them.

Tests: `test_a_resume_gives_a_sign_of_life_for_each_step_that_it_lists` and `UntestedSourceList.AResumeHearsAStopWhileItLists`.
