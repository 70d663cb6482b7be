# Wiped machines reopened a run that had moved on

A model that tested 0.3 found it: `wiped_machine_reopens_old_run`. Two jobs ran, one of them from an old step.

**Cause.** All of a roster's machines could start, however many had been wiped. The one that remembered the run had missed its later moves.

**Fix.** Once there is a checkpoint, half of them must have a store. It need not have a roster, so a start that died while it wrote those
still blocks nothing. Only the roster's last group is held to this, since the others may never have had a majority.

**Test.** `Refusals.WipedMachinesDoNotReopenARunThatHasMovedOn`.

**Cost.** Under plain `mpirun`, a job that has lost over half of its disks needs `SBX_FORCE_START=1`, or an archive. Five of the
simulation's first 2,000 schedules met that, each with two of three disks wiped. Its last job now sets the variable in that case, and checks
that the refusal changed nothing.
