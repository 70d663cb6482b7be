# A bad word of memory passed for a random release

**Found by.** A model tester: `fourth_garbage_in_one_cell_is_kept`. It came with [the fix for a random release](random-release-never-ended.md).

**How it showed.** Under `mpirun`, one cell read 100, 101, 99 and 102 in the same step of four starts. The fourth was kept, and the job gave 0 with an error of 4.2.

**Cause.** Three tries with other sizes in the very same step and value passed for the solver's own. A bad word gives just that.

**Fix.** That rule is gone. Such a jump is kept only once it has come on two machines, under `sbx node`. Elsewhere a solver's random release into one cell never ends, which is the lesser bug.
A probe that scales the state a millionfold would tell a sum from an overwrite. It was not built: several flipped bits scale too, and a solver that fails in it would clear the bad word.

**Tests.** `Unsummed.NoNumberOfLikeFlipsIsKept`, and `Remedy.ALoneValueIsKeptOnlyIfNoStuckBitExplainsIt`.
