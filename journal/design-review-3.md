# A review of the changes since 0.2

A model that wrote none of the product read the changed tests, the code that was written for speed, and the layout.
It worked mostly by reading, so "nothing found" below is weaker than a test.

## One wrong answer

**The problem.** To recover quickly, a restart by sbx's own launcher skipped the comparison of the store with the solver.
It did so for any store of the same job. Suppose that a job's shots take turns in one scratch folder, which is emptied after each.
That works until the job fails in shot 2. The restart then begins with shot 1, resumes the state of shot 2, and ends with no error.
`Resume.ComparesTheStoreOfAnotherRunOfTheSameJob` showed it.

| Option | Cost at a restart | What it misses |
| --- | --- | --- |
| Always compare | The sweep again, for a `step(n)` | Nothing |
| Compare the spot check's digest | None on the same ranks, and the sweep on any others | A finished store, which gets no spot check |
| Compare the loudest source only | One local step | Another model with the same source |
| **Skip only for the same place in the job** | None: 8 test steps, against 92 at the first start | See below |

Only the last was built. A run's place is its program's arguments and the number of runs that the process has restored before it.
Any other run of the job compares the store in full. So a restart that skips its finished shots now pays for one comparison.

**Still open.** Each of these needs shots that share a folder, which the manual tells users not to do.

- A solver that sbx cannot compare, such as a loop on `end_step`, still trusts any store of its job.
- Two shots may have the same place: processes that differ only in their environment, or a restart that skips shot 1 before its folder was emptied.

## The fault tests that were changed

| Change | As strict? |
| --- | --- |
| `clocks_jump` expects 75 | Yes. The clock is a day past the limit, so the stop is right. It still needs a restore and a later save |
| `two_passes_drop_snapshots` | Yes. The names must match exactly, and so must all bytes that it compared before |
| `sbx.identity.*` outlives a pass | Yes. It names two items, and neither is a result |
| Pieces that the parent lists | Yes. The parent is the fallback, so it must stay whole |
| Declared errors are added | Yes. It is the triangle inequality, and only for a step that was restored and saved again |
| "command again", on missing frames | Yes. The other messages with those words need a stop, which that scenario has not |
| A string grows by 0.008, not 0.006 | Yes. The scenario needs a failed verdict, and the milder run was right |
| `elastic` without `--own-loop` | **No.** A client's own loop no longer met a long pause, SIGTERM or thirty restarts. `run_of_own_loop` restores those, and passes |

## The other tests

Each case that was restored passes.

| Change | Finding |
| --- | --- |
| `checks_test`: own loops | Right to convert, since they are now exact. But hidden state and private clocks were tested only with a store, and a step that dips in mid-run not at all. **Restored** |
| `checks_test`: 80 test steps became 200 | **Restored** to 80, for an `advance`. A `step(n)` is swept by design |
| `checks_test`: slow growth at 5 times the gain | **Restored** to 5e-4 over 20,000 steps. The verdict may now be what finds it |
| `run_test`: growth of 1.02 a step, not 1.005 | **Restored** as a case of its own |
| `pricing_test`: a new order, with no sweep | Right, since a sweep prices the order ahead. The swept case is **restored** beside it |
| `tiers_test`: 0.055, not 0.05 | The gain only has to break an unjudged run. The judged run at 0.05 is **restored** |
| `verdict_test`: an energy in float | It named no tier. It now requires `balanced` |
| `traces_test`: the faintest trace | Weaker, and rightly: promise 5 gives no limit of its own to a trace under 1e-3 of the largest. A trace that noise may have cancelled still counts |
| `isolation_test`: larger arrays | As strict for a copy of an array, which is what it looks for |
| `relay_test` | Keeps every delivery case of `teams_test`. The rule of 16 machines is gone with its code |
| `rice_test` | Its range follows the ranks, which now have 16 bits. `PointsOfEverySize` covers larger points, up to an amplitude of 2^23 |
| `Policy.DoesAsWellForAClientThatBlocks`, `PromisesLittleFor` | New, and the old limits are unchanged. The first assumes an upkeep of 0.3 ns a byte, so it says nothing of a solver with less |
| `record_test` | Format 4 was compared with its page, byte by byte, and format 5 only written and read back. **Restored** for format 5 |
| `ExtraEnergyReportsChangeNoBit` | It needed a lossy loop of the client's. `Store.ChangesNoBitOfALossyRun` covers the reports that a save adds |
| The energy watch, and the preload library's taken messages | Gone with their mechanisms |

## The code that was written for speed

| Part | What was looked for | Why it holds |
| --- | --- | --- |
| Relay | A parcel that waits for a rank that waits for it | A rank waits only for a leg of which it has sent everything. A new order in `flow` must keep that |
| Relay or direct | Ranks that choose differently | The choice reads only values that all ranks have agreed on |
| `comm::Sum` | A rank that does not poll | It starts and ends within one `apply` |
| Leases, the link watch | A freed context or buffer that is still in use | The counts must balance, and buffers in flight are abandoned |
| Shared checks | Another model's prices | The key has every bit of a probe's answer, and the prices are tested again |
| Eager answers | Scratch arrays that two callers share | `catch_up` runs only after a batch has been written out |
| 16-bit stages | Overflow and NaN | A group's sum of squares sends it to the wide path or refuses it. Ranks wrap alike at both ends. A new test of jumps, spikes and NaN passed 600 seeds, and keeps 20 |
| FFT in cosines | The order of legs, and the sums | Its arithmetic was not checked here. `fft_test` does that |

## Larger clean-ups, not made

`duplicates` finds 27 pairs. Most are frozen copies of released examples, or declarations. Only the Fortran wrappers are worth merging.

| Where | Change |
| --- | --- |
| `src/checkpoint/checkpointer.cpp`, 617 lines | Move `Impl`'s choice of when to save or stop away from the forwarding calls |
| `bindings/fortran/sbx_runs.f90`, 528 lines | Its wrappers repeat one shape seven times. Generate them |
| `tests/launch/membership_test.cpp`, 660 lines | Split it by subject |
| `src/verify/checks.cpp` | It has two jobs: the store's identity, and the prices. `own_restart_` changes its meaning on the way, so give the states a type |
| `src/run/impl.cpp`, 487 lines | Move the second pass and the statistics out |
| `Run::pair`, `limit_error`, `PlanOptions::sensitivity`, `Calibration::sensitivities` | They serve old programs. The last is now all zeros |
| `ByteWriter::put_string`, `inspect_field` | Only tests call them |
