# A step kept a local copy from the sweep

**How it showed.** A `step(n)` transposed its source's pattern when that first fired, at step 60, and kept it. The job ended with 0 and a wrong answer.
An `advance` that did so for the quieter of two sources was 87% off.

**Cause.** That first call was a local step, whose exchanges are copies.

**Fix.** The sweep calls some steps again, and refuses if a step's list of exchanges changes. At first those were the first step of each list.
That missed the filling call if an earlier step made the same exchanges at every call, as a filter through the same plans does. `long_checks_test` showed it.
Now a step is repeated if it sent bits that no earlier step had, or if it made more exchanges than some later step. Every call of a step in the sweep is also held to the first in that process,
since the sample that tests a resumed sweep's log may be the call that fills the cache. Steps that send the same bits cost no more.
The refusal drops the sweep's log, which would refuse the mended program too.
An `advance` needs no refusal: its real test with all amplitudes now comes before the local ones.

**The last case.** A call may send an earlier step's very bits, make no more exchanges than any later step, and yet leave one out when it is called again.
Only a second call can show that. A second sweep would double the cost of every `step(n)`, but the real step is a second call too.
So `FirstCalls` counts each real step's exchanges. If there are fewer than in the sweep, that step and the earlier one are taken locally on one probe, before the next save or the end, and the run is refused if their exchanges differ.
A sound solver whose exchanges do not depend on the state pays no test step. One that iterates pays at most a second sweep.

A step that makes the exchange in every call, and yet uses only its first result, is [another bug](first-result-kept.md).
