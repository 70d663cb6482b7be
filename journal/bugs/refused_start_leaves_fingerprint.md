# A refused start left its fingerprint

A model that tested 0.3 found it: `refused_start_leaves_fingerprint`, `refused_start_takes_store`. The store's own command was refused from
then on.

**Cause.** The roster took the start's fingerprint before the solver had been compared with the checkpoint.

**Fix.** A restart's roster keeps the fingerprint that the store had. The new one is written when the first save begins, or at the run's
end. A fresh start still writes it at once, or another problem could take the store from a job that has yet to save.

**Test.** `Refusals.AFingerprintIsAdoptedOnlyByASave`.
