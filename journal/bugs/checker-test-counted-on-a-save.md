# A test of the fault checker counted on a save at step 400

CI found it, and refused all the work after 0.3 for it. One row of `faults.test_checker` put a disk's death after the line that reports the save of step 400,
and demanded that the checker notice.

**Cause.** A save that falls due during another is skipped. Then the pattern matched nothing, and the checker rightly passed a true record. The line was missing in 2 of 25 runs under
load here, and in 8 of 25 at 0.3.

**Fix.** The test puts the death before the last save that the record has. Every row now also asserts that it changed the record, so a pattern that stops matching says so.

The row's comment said that only old pieces could show the death. That was wrong: it was caught by the new pieces. My first replacement moved those to a spare, and the checker then found
nothing, since kept arrays have three copies. So there are two tests now. One disk dies in the first. In the second two die, and only old pieces are short of copies.

The new file passed 25 times in a row under load, including both runs that lacked step 400.

A model that had not written the change checked it. With a checker that ignores old pieces, the old row passed 25 times of 25 and the new test failed every time. It also found the one dead disk that the checker
did miss: one that dies between two saves of the same step, as at a run's end. Saves are now counted in each log, and a third test covers that.
