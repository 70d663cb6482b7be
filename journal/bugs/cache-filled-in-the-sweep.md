# A step kept a local copy from the sweep

**How it showed.** A `step(n)` transposed its source's pattern when that first fired, at step 60, and kept it. The job ended with 0 and a wrong answer.
An `advance` that did so for the quieter of two sources was 87% off.

**Cause.** That first call was a local step, whose exchanges are copies.

**Fix.** The sweep repeats the first step of each list of exchanges, and refuses if the list changes. Step 0 was repeated already, so steps with one list cost no more.
Each other list costs two local steps, since after a resumed sweep the first repeat may be the call that fills the cache.
The refusal drops the sweep's log, which would refuse the mended program too.
An `advance` needs no refusal: its real test with all amplitudes now comes before the local ones.

**What is left.** A step that fills its cache is missed if an earlier step has the same list at every call, as a filter through the same plans might.
