# A later stage kept a dropped shot, or started a sum of windows over

**Dropped shot.** A start could leave out an earlier run, since surveys skip their finished shots. A shot that the user has dropped from a stack looks the same, and a stage that had read the stack kept its old image.
Such a stage is now refused unless it is independent. It does not start over, since a survey that skips shots would then do so at every start.

**Unfinished windows.** Each start added a window, and took a long sum further with it. sbx started the sum over for the added run, and the program then summed the last window in all steps.
A finished sum was refused in that case already. Now any run with steps left is, if earlier runs have only been added or extended.

`tests/run/test_later_stages.py` has both.
