# A bad word of memory passed for a random release

**Found by.** A model tester: `fourth_garbage_in_one_cell_is_kept`. It came with [the fix for a random release](random-release-never-ended.md).

**How it showed.** Under `mpirun`, one cell read 100, 101, 99 and 102 in the same step of four starts. The fourth was kept, and the job gave 0 with an error of 4.2.

**Cause.** Three tries with other sizes in the very same step and value passed for the solver's own. A bad word gives just that.

**Fix.** That rule is gone. Such a jump is kept only once it has come on two machines, under `sbx node`. Elsewhere a solver's random release into one cell then never ended (`random_release_never_ends_under_mpirun`), where 0.7 had kept its second try.

**A second probe** mends that. After three tries with like sizes in one step and value, the next raises that value beforehand by 1,024 times its jump, and is thrown away. A bad word reads as before, and a release only adds to the raised value.
Only that answer clears the solver, so one that fails in the probe stays suspect. Tries that each have a bit to explain them get no probe, nor do those whose energies are over 1e4 apart. The release ends in the fifth start, where 0.7 took two.

**What no test can tell.** A solver that *sets* one cell to a random value does just what the bad word does, and never ends. Garbage of like size that is *added* to one cell in the very same step of four processes does just what a release does, and is kept. Only another machine tells these apart.

**Tests.** `Unsummed.ARandomReleaseIntoOneCellFinishes`, `Remedy.ALoneValueOfRandomSizeIsKeptOnlyIfItsStepAddsToIt`, `Unsummed.NoNumberOfLikeFlipsIsKept`, and `Remedy.ALoneValueIsKeptOnlyIfNoStuckBitExplainsIt`.
