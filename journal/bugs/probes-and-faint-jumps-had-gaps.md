# The first probes and faint jumps had gaps

**Found by.** A model tester: `probe_trips_a_solvers_own_check`, `faint_random_drops_end_the_job`, `stuck_bit_in_a_nudged_cell_is_kept` and `first_derivative_doubles_the_memory`. All but the third came with the fixes, in no release.

**How it showed.** A solver that checks its mass failed in every start, and one with random drops gave 70. A stuck bit in a forced cell was kept. A divergence at round-off took 2.25 times raw's memory.

**Cause.** A probe stayed due until it had answered. Faint jumps had no limit. The probe asked for a value that grows just as the state does. The star in double copied its inputs, and kept the arrays in float.

**Fix.** Each of those is gone: see [the decision](../damage-does-not-repeat.md) and [the level](../round-off.md#a-first-derivative).

**Tests.** `AtRoundOff.AProbeThatEndsItsStartIsNotTakenAgain`, `AtRoundOff.FaintJumpsAtRandomStepsGoBackOnlyThreeTimes` and `Probe.ShowsAVastFlipInAForcedCell`. The memory has no test.
