# A stuck bit was kept where no rank could be moved

**Found by.** A model tester: `stuck_bit_under_a_supervisor_is_kept`.

**How it showed.** Under `sbx supervise`, a bit flipped in the same step of two tries. The job gave 0, with a state that was 5e36 off.

**Cause.** With no other machine to try, any jump that came again with the same size was the solver's own.

**Fix.** A lone value that one flipped bit explains is [probed](../damage-does-not-repeat.md#one-value-where-no-rank-can-be-moved), and a flip is never kept. That job now gives 70, and asks for other machines.

**Tests.** `Unsummed.AStuckBitIsNeverKept`, `ALossyRun.KeepsNoStuckBitInItsExactPass`, `AReleaseIntoOneCell.Finishes` and `Remedy.ALoneValueIsKeptOnlyIfNoStuckBitExplainsIt`.
