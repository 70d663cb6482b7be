# A solver's threads trapped in test steps

Script: `openmp_threads_trap_in_test_steps`, found by a model that tested 0.5 (connectors).

**How it showed.** A solver built with `-fopenmp -ffpe-trap=invalid` took the root of a test state's negative depth, and died of SIGFPE.

**Cause.** Each thread has its own traps, and sbx turned off only the caller's.

**Fix.** If the caller traps, `run::NoTraps` handles SIGFPE during each test call. It masks the traps in the context of the thread that met one. At the call's end, a signal gives that thread its traps back, so real steps trap as before.
A parallel region of sbx's own would reach only OpenMP's default team, and no other pool. It was not built.

**Test.** `NoTraps.LetsOtherThreadsThroughAndGivesThemTheirTrapsBack`.

**Cost.** Two system calls for each test call of a program that traps.

**What is left.** It works only on x86-64, and only if the calling thread has a trap too. For `long double` it failed: that unit traps an instruction late, and the result was lost. Such a trap still ends the job.
