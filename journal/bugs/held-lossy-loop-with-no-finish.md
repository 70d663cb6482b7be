# Lossy traces with no audit ended with 0

A model that tested the fixes for 0.6 found `held_lossy_loop_with_no_finish_gives_0`. Its trace was 530 tolerances off.

**Cause.** Only a loop of tasks was held to its verdict.

**Fix.** A program that reads such traces at its loop's end, and never audits or finishes the run, exits with 64 in place of 0. One that reads only its arrays looks like one that drops the run, and is not caught.

**Test.** `test_lossy_traces_are_no_result_without_an_audit`. **Cost.** None.
