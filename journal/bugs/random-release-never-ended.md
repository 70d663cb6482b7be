# A random release into one cell never ended

**Found by.** A model tester: `random_jump_of_one_value_never_ends`. 0.7 finishes it.

**How it showed.** A solver added a random amount to one cell in one step, and the job gave 70.

**Cause.** A jump in one value was kept only if it came again with the same size.

**Fix.** It is also kept once it has come in the very same step on two machines. A rule for where no rank can be moved [kept damage too](a-bad-word-passed-for-a-release.md), and was undone.

**Tests.** `Remedy.ALoneValueIsKeptOnlyIfNoStuckBitExplainsIt`.
