# Two sick machines passed for a bug

Script: `sick_machines_in_opposite_seats`.

**How it showed.** Of six machines, the first and the fourth crashed when they ran rank 0. The job ended, though four were sound.

**Cause.** After two crashes the ranks move half-way round the seats. A third crash there was taken for the program's.

**Fix.** If those two machines are at most half of those with ranks, both change seats with others, for one more start. If the ranks get on, the next restart drains both.

**Test.** `Retries.NoTwoSickMachinesOfFourOrMorePassForABug` tries every second machine, in three sizes of job.

**Cost.** A bug in one rank gets four starts on four machines or more. Three sick machines in just those seats, or two of three, still pass for a bug.
