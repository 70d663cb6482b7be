# The errors of many restarts added up in norm

Script: `many_restarts_add_up`. A model that tested 0.3 found it.

**How it showed.** A diffusion solver with a faint steady source was stopped and resumed 80 times. It ended at 2.1 times the tolerance,
with an estimate of 0.34 and exit code 0.

**Cause.** The checkpoint codec has no dither. Each restart rounded away what the source had added since the last one, always the same
way. The ledger added those errors in energy, as if they were independent.

**Fix.** `Ledger::book_restart` adds them in norm, which holds whatever their directions. `restart_allowance` shares out the root of
the reserve. The script ends at 0.07 of the tolerance.

A dither in the checkpoint codec would have kept the old sum, but the field codec's bits are a released format, and a dither costs
bits in every checkpoint.

**Test.** `Ledger.KeepsRestartsWithinTheirReserveIfAllErrOneWay`.

**Cost.** The first restart gets what it did. Each later one gets at most 0.42 of the energy of the one before, where it had 0.875, so
checkpoints of a run with many restarts grow sooner: by up to 0.6 bit a value for each restart, where it was 0.1.
