# What a resumed store is held to

Solvers written from the manual alone changed one thing between a stop and its resume. Five ended with code 0 outside the
tolerance. The figures are shares of the limit.

| Change | Before | Now |
| --- | --- | --- |
| A receiver moves | Traces 212 | Refused |
| `energy()` is 100 times larger | State 5.1 | Refused; exact if the store was exact |
| Reports are 100 times larger | Over the limit | The unit is measured at every start |
| Another initial state, set only after `restore` returned 0 | State 365 | A warning, and a stated limit |
| A source that differs in 3 steps | State 311 | A stated limit |

**Readings.** The identity held the step's answer to a probe, but not what the other two callbacks make of one. It now holds
both, for one or two more test steps in a start. Samples are taken after a step, less those from rest, since a callback may
read the step's time or work arrays. A value for each receiver would be more sensitive, but 2^24 of them do not fit a manifest.

**Units.** Rescaling the ledger and the traces' noise would let such a run go on. But one probe cannot tell new units from a
new norm, and a refusal loses nothing. Reports are not refused: their ratio to the callback may depend on the state,
so a right program could be. The higher of the old and new unit is safe against both peaks. It costs one exact step, and
`error_estimate` is too low for the steps before the change.

**What cannot be seen.** A program that sets its state only on a fresh start does exactly the same things when it resumes its
own store and another's. Refusing it would refuse right programs. Comparing every source would take a test step for each step
done, as long as the run itself; a few more samples would still miss 3 steps in thousands. Both are left to `fingerprint`.
