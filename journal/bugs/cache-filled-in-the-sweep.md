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

**What is left.** A call that sends an earlier step's very bits, and makes no more exchanges than any later step, and yet leaves one out when it is called again.
Up to then, its calls are those of a sound solver, so only a second sweep could tell them apart. That step counts its own calls, which the client's word rules out.
