# In Python the wall-time limit counted from the first Run

A model that tested 0.3 found it: `second-set/wall_limit_after_setup`. After 9 s of set-up under plain `mpirun`, a limit of 14 s stopped the job at 22 s.

**Cause.** The work on surveys had moved the clock's start to the loading of the library. Python loads it at its first use.

**Fix.** The clock starts with the process, as the kernel records it. Loading the library at `import` would have missed work before that line.

**Test.** `checkpoint.test_wall_time`. **Cost.** None. The limit counts from the start of a long-lived interpreter too, as the manual says.
