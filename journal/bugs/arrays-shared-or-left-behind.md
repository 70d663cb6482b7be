# sbx wrote into arrays that the program knew under another name

A model that tested 0.3 found both with NumPy solvers that never change an array. In `two_names_one_array` both time levels began as one array. The restore wrote both
into it, and the run ended with code 0, 916 times over its tolerance. In `rebound_arrays_overwritten` snapshots that were kept by reference
held test states of 1e60, and a second shot started from a changed initial state.

**Cause.** Nothing compared the arrays' addresses. A trial wrote its test states into the array that a lambda returned, and put the real state back into the
one that it returned afterwards.

**Fix.** The restore refuses two arrays that share memory. So does putting a copy back, if they have come to share it since and their values differ.

`Array` has an optional `hold`, which keeps the present memory alive. Python gives one for each lambda. A trial holds the arrays that it began with, and at its end fills
those that the solver has left behind. `begin` does the same for the initial state, which the restore has overwritten.

**What a first design missed.** After one test step of `previous, u = u, new`, the array that the program knows as a snapshot of `u` is still in use, as `previous`. It would get the
real `previous`. So the trial steps on until each of its first arrays is left behind or back in its own place, which takes at most a step for each level.

**Tests.** `Items.ThatShareMemoryAreRefused`, `Items.ThatTheSolverLeavesBehindHoldWhatTheyHeld`, and `arrays_left_behind` in `tests/bindings`.

**Cost.** A solver that rebinds holds one more copy of its state during a trial. Each trial ends with one more reduction.

A loop on `end_step` gives sbx no step with which to move the solver off the initial arrays: see [restore-overwrote-an-initial-array.md](restore-overwrote-an-initial-array.md).
