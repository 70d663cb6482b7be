# A reader chose between two archives without asking

A model read this in the code, and another reproduced it with the test below.

**How it showed.** A trial had branched off a run, and each had an archive in one folder. `sbx export` of that folder wrote the further one's state, and exited with 0.

**Cause.** A trial's archive is passed over for the run's own stores, as a restart would do. That rule also held where the run had only an archive.

**Fix.** It holds only if the further run has more than an archive. Otherwise the reader asks for `--folder`.

**Test.** `test_a_reader_does_not_choose_between_two_archives`. **Cost.** None.
