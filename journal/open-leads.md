# Open leads

Models that tested or mended 0.4 and 0.5 read these in the code, or saw them once. No script shows them yet, so they are not among the README's known issues.

**May lose data**
- If a disk fails during a long shot, finished shots may stay unrepaired until the next `Run`.
- A stop gave 75 over a skipped shot that was not archived, once, when the command's arguments had changed. So it may with no `SBX_STORE`, or if the team that skipped it is idle.
- [The leads on stores](leads-on-stores.md) has those that were followed up, and two on the launcher that were not tried.
- [The leads on the launcher](leads-on-the-launcher.md) has those that were followed up there.

**May answer wrongly**
- A Python input whose name is bound anew is missed if the program keeps the old array and the solver's functions do not reach that name. The step then reads undeclared memory, which is the known issue `source_moved_and_back`.
- The audit of the traces has one draw of a drift, which can be far too low, though a search of 4,000 runs found none. [The leads on accuracy](leads-on-accuracy.md) has this, and those that were followed up.

**May end or hang a sound job**
- With runs on a pool of threads, one stop in some 80 hung after its save. It did not come again in 32 tries, and may have been the test's own race.
- Some resumes of a restored folder under the launcher repeated one step's body. Nobody has looked into why.
- Windows with a lossy short run, stopped between that run's last step and its verdict, are refused until it is opened and finished.
- One stop gave 70 with checkpoints off and an archive. A stop may also give 70 though a slow team has opened and archived its run meanwhile.
- Under failing stores and changing hosts, one start was refused with "1 of 3 machines are here". In another load the nodes ended with unlike codes after they had lost their majority, but that harness had disk errors of its own.
- Two stores of 0.3 by `edges` were refused as reading something unprotected. A skipped forward run that was the only reader of a kept model gives 64.
- Teams that take every third rank or fewer, with two or more ranks a machine, may be moved off their stores by one lost machine.
- One recorded load ended with 70, for no known cause. In another, one full disk drained both machines of a team, which then got 64 for good.
- Under MPICH, a SIGUSR1 during a rank's start-up gave a segmentation fault, once.
- An inversion that 0.3 had stopped was refused with "began from another state", once.
- A machine that was idle while a finished shot was archived keeps its note that the archive is behind until its node ends, so that job's stop may give 70.
- Parked drafts stayed on a node that was killed and restarted, after its job had finished.

**Messages**
- Nodes that exit with 75 for a second pass, just as a machine is reset, can say "stopped on request".
- `sbx export -o` into its own piped standard output adds its last line to the array's bytes.

**Costs**
- A resumed sweep took 3,008 calls of the step, against 1,942 to 2,248 at a fresh start of 400 steps.
- A solver whose noise reaches the energy one step late runs exactly, with no cause named. One lossy run with no store peaked at 133 MB, against 117 before.
- A restart on other ranks can take a needless second pass, where receivers lie in a shadow.
- The first start of a solver with two arrays wrote 49 raw states to disk, against 12 before the new comparison. With 24 arrays the first real step came after 15 s, against 0.4 s.

## From the rehearsal

- `disk_under_the_waiting_state/hung` failed with seed 11 by `"fft"`, since the restart never read a waiting state from that disk, and so the fault did not strike. The state probably waited in memory. The scenario is unchanged.
- Exact exchanges among 128 machines can flood shallow queues, and take ten times what their bytes need. See [rehearsal.md](rehearsal.md).

## From the fixes of 0.8

Models that made or tested those fixes read these in the code. None has a script.

**May give a wrong answer**
- A `WavePair` with a few very heavy nodes can get a lucky price, in about 1 draw of 25, and its saves are then not read.
- Chains of six or more modes rely on the old balance. The twin dilutes loud round-off with over about 32 scattered sources in 2D, or 6 in 3D, and does not see an oblique plane wave's. A store of 0.7 has no map of its earlier loud places.
- A run's first step is not judged for a flip. At `round_off`, nor are the steps since the last report, if a kill follows a save that only `save_next` asked for.
- Two lossy jobs with jumps of their own ended 0.1 and 0.24 off. Their client's hidden flag is the likely cause, but that was not settled.
- Frames that are replaced in `before_steps`, teams' kept arrays and recompiled extensions were not tried against the new comparisons.
- If no rank runs beside `mpirun`, none gets a value that the supervised script has given an `SBX_` variable. The preload library may read its own before the ranks share them.

**May lose data**
- A job with under three quarters of a shot's machines gives it only two copies. `sbx verify` does not judge an anchor's copies, or racks after shedding.
- A replaced disk that fails again between two shots may not be tended.
- A job that shares a few machines with another's finished shot copies all of it, and rewrites its roster.
- Two machines with no shared mount may each mend an archive of their own, and give 0.
- A purge by age takes the archive's pieces of step 0, which later checkpoints need.

**At the limits**
- A manifest allows about 3,000 kept arrays at 4,096 ranks. A run's id has 32 bits, so 1.2% of surveys of 10,000 shots have two alike.
- An archive is one folder, which each machine lists at a stop. `renew_gather` takes 120 million reads for 100,000 long traces.
- Over 256 doubts about archives are tested under `sbx node`, but not under plain `mpirun`.
- A launcher inside a supervised script takes a new start time at each restart.
- An exact run whose only source is about 1e-30 took no readings of its energy, and kept a flip.
- A program that only reopens finished shots, and skips `MPI_Finalize`, may exit with 0 before other runs have their third copies.
- On disks with room for under six states, a later job may leave a kept array with two copies.
- A tester's `stop_is_not_heard_while_a_shot_mends_the_others` fails again after later fixes: 6 to 8 s, where it had been 38 and 42026222 takes 4. The stop may be waiting for second copies.
- Twenty small shots now keep 0.35 MB of marks beside their checkpoints, where 0.7 kept 0.13. That fails the limit of the older case `finished_shots_leave_raw_state`.

## From the fixes for large jobs

- `Position::advance` lowers its mark after a fall back, so a job that falls back and saves in turn may restart for ever. Read, not run.
- `OtherRuns::lies_idle` may shed the extra copies of a job that is between two starts. Read, not run.
- `sbx-wave` weighs the near field on rank 0 alone, in each start that writes traces. That took 7.6 s for 10,000 receivers, so about 76 s for 100,000.
- MPICH aborts before 700 finished runs are open at once.
