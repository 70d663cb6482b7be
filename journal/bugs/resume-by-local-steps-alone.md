# A resume that took only local steps missed what 0.4 saw

**How it showed.** By reading, and then in three tests of `local_signature_test`, each of which failed before the fix.

| The client | What happened |
| --- | --- |
| Is edited before a resume, in a term that local steps do not reach, and the edit is undone 20 steps later | The run ended with no complaint |
| Makes the same edit in its body, around one save | The save did not see it, and a later start resumed |
| Keeps what it receives in its first call whose state is not 0 | It kept a local step's test values, and so ran with another model |

**Cause.** The real test step had been moved to the end of the run. Local steps show a rank's map only at their own inputs, which no real exchange delivers.

**Fix.** A resume takes the witness's real step before any local one. A save takes it if a body or `before_steps` has run since the last one. These are the steps that 0.4 took.
With no body, only the step's own clock could edit it, and saves still take local steps. The confirmation at the end is gone, with the state that remembered that it was owed.

**Cost.** One step with exact exchanges at each resume, and at each save after a body.
