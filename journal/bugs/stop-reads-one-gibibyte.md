# A stop missed rot beyond the first GiB of finished archives

It is what was left of `rot_in_a_finished_shots_archive`, which a model that tested 0.5 (wipes) found.

**How it showed.** It was read from the code, and not run at that size.

**Cause.** The limit was meant to keep a large survey's stop within a batch system's grace.

**Fix.** A stop reads all. A job's start reads 32 MiB of it, and a wall-time limit brings the stop forward by the time that this predicts, up to a third of the limit.

**Test.** `test_a_stop_mends_a_finished_shots_archive` tests the reading. No test writes over 1 GiB, and none times the allowance.

**Cost.** Each machine reads as many bytes from the archives as it holds. A signal that leaves too little time for that gets no 75.
