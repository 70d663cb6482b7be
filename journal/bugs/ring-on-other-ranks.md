# A ring that is indexed by the step went unseen on other ranks

A model left this as a lead of [ring-indexed-by-step.md](ring-indexed-by-step.md), and another reproduced it. A run that had finished at step 13 on two ranks was opened on three, and read 0 for 13. With one more step it read 1 for 14. Both exited with 0.

**Cause.** A start that ends before the ring has come round is judged by the distances between the buffers, in bytes. On other boxes those differ.

**Fix.** An array that has moved with no step at all goes by the step's number, however far it went. After a step, buffers that lie side by side are also counted in buffers.

**Test.** `Ring.ThatIsIndexedByTheStepIsRefusedOnOtherBoxesToo`. **Cost.** None.

**Not covered.** Buffers that are allocated one by one, in a start on other boxes that takes some steps, but ends before the ring is back at its first slot.
