# A reader picked one of two archives

A model that read the code of 0.4 suspected it, and another reproduced it.

**How it showed.** An output folder was copied, and both went on, each with an archive of its own, to steps 160 and 100. `sbx export` of the folder with both
archives wrote step 160, with no word of the other. With the machines' stores it asked for `--folder`.

**Cause.** A reader passes over an archive that is behind a run and has some of its pieces, as a restart on that run's machines would. It did so even
if the further run was only an archive too.

**Fix.** Archives alone are always told apart by the user.

**Test.** `test_the_archives_of_a_run_and_its_branch_are_two_runs`.

**Cost.** An archive that is given together with an older copy of itself needs `--folder`, as one with an equal copy always did.
