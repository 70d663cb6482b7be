# The verdict forgot the noise of earlier boxes

A model tester found it, with `verdict_forgets_noise_of_earlier_boxes`.

**How it showed.** One node amplified a mode. It got noise on two ranks and none on three, and a run that moved ended 155 tolerances off.

**Cause.** The twin's kick had only the last start's noise.

**Fix.** A checkpoint has [the history of its errors](../the-whole-history.md). After a move, the kick fills the grid and the seams of all earlier boxes.

**Test.** `test_the_verdict_has_the_noise_of_earlier_boxes` in `tests/accuracy/test_history.py`, and `tests/run/history_test.cpp`.
