# The slow checks of 0.7

A model ran the checks of `scripts/release-check` on 14 cores for 100 minutes, while the release's last mends were landing. **That was too little for all of them,** and each ran on the commit that was newest when its build began. The fault campaign is not in this table.

| Check | Commit | Result | Time, with its build |
| --- | --- | --- | --- |
| `threads` | 39c2c1c9, and the mend below | **No one run has passed whole.** 111 of 115 tests passed, and the other four's cases in later runs. No report is left | 4,596 s on 12 cores, and 1,000 s |
| `sanitizers` | 4461d8fd | **Not finished.** 97 of 115 tests passed, and 17 did not finish or start. `flips_test_2` failed, and was not run again. It had found one overflow, which is mended | 3,072 s at the lowest priority, and 2,400 s |
| `mpich` | 74b6a636 | 73 of 74 passed. The other was the test's fault, and passes now | 2,436 s |
| | 28bd3020 | **In part.** The library built, and the 9 tests that we ran passed: `comm`, `exchange`, `update`, `run`, `checkpointer`, `c_api` and `blocks` | 2,004 s |
| `packages` | 28bd3020 | Passed, on its second try: our new step had asked one machine for two copies. The CMake install and the Debian package each ran the main job through a killed node, with traces within 9.1e-7 of the exact run | 1,950 s, and 646 s |
| `known` | 8f0a098d | Passed, with only the product built. 19 scripts failed as stated, and one of a race did not | 342 s on 2 cores |
| `conda` | 2a78bf92 | **In part.** The product built with no warning at `-O0`, and the installed main job ran under Open MPI 5.0.5. No test was built | 985 s |
| `fuzzers` | 298811e6 | **In part.** 10 of 16 passed, in 10 s each. Those of the nodes' messages and votes, and the four of the input files, were not built | 3,121 s |
| `slurm` | 8f0a098d | Passed | 106 s |
| `aarch64` | | **Not run** | |
| `scale` | 8f0a098d | Passed | 953 s, on a shared core |
| `scripts/demo` | 28bd3020 | Passed on 2 shared cores, from a fresh clone: 2.21 times as fast with the lost node, and an error of 1.4e-4 | 1,012 s |

The thread sanitizer took 33,000 of the 84,000 core-seconds, and the other sanitizers' build alone over 6,000. In the last half hour we ran too many checks at once, so the times are long.
An earlier try had 3 or 4 cores of a host with a load of 50 to 120. It finished only `mpich`, and eight tests overran their time limit under the thread sanitizer. All eight have now passed, so none had hung.
Under the address sanitizer these have not passed: `checkpointer_test_4`, `comm_test_4`, `delays_test_4`, `derivatives_test_4`, `checks_test_3/4`, `identity_test_3`, `pricing_test_3`, `search_test_3`, `verdict_test_3`, `request_test_3`, `local_signature_test_3`, `moved_restart_test_3`, `resume_search_test_3`, `audit_test_3`, `flips_test_2`, `trace_units_test_2`, `stability_search_test_2`, `tiers_test_2`.

## The thread sanitizer

### Two false reports, and what they hid

`checkpointer_test_4` and `archive_simulation_test` had failed since 0.6. The main thread freed what a `std::packaged_task` had read, in `ThawWatch::on_own_thread` and `base::in_background`. Each time it had waited for the task's future, which orders the two.

| Guess | Why it was wrong |
| --- | --- |
| A wait had given up on the overloaded host | The reports came on a quiet one too |
| The sanitizer cannot see a future's hand-over | A small program with the same future and a detached thread gave no report in 7,175 rounds |

The clue was a report on the task's own destructor, which a `shared_ptr` orders. So the sanitizer had missed two unrelated hand-overs of one thread, and the fault lay with that thread.
Both tasks call `await_writable`, which starts a helper by `clone` with `CLONE_VM`. The sanitizer replaces `clone` and takes it for a `fork`. In the child of a program with threads it turns all tracking off, and this child shares its parent's memory, so it turned off the calling thread's.
With a `clone` in its task, the small program gave four reports at once. With `__clone`, the C library's other name for the same function, it gave none.

`await_writable` now calls that name. Nothing is suppressed, and the check has become stricter in two ways. A disk's thread is watched after its first wait. And `die_after_fork=0` is gone from the script: we had blamed it on a simulation that forks, but it was this call.

The long run began with the old call, and was linked anew after its first 55 tests had started. `archive_simulation_test` was among those and gave its reports once more. It and `checkpointer_test_4` pass with the new call.

### Three tests overran

`flips_test_2`, `tiers_test_2` and `stability_search_test_2` take about 50 s each. Under the sanitizer, and beside a compiler, each had two cases or seeds left when the limit of 1,200 s came. Those then passed by themselves. `pricing_test_3` passed after 1,155 s.
A profile of `derivatives_test_10` had three quarters of its time in the sanitizer's checks of reads and writes. The limit is only there to end a hang, so it is now an hour under a sanitizer.

## An overflow

`StateSum` took the exponent of a chunk's largest value after `std::clamp`, which lets NaN through. The exponent of NaN is the least `int`, and a subtraction from it overflowed. The result was not used, since such a chunk is kept exactly.
`flips_test_2` met it with a flipped bit. `Sums.KeepWhatIsNotFiniteOrFarTooLarge` fails with it under the sanitizer, and passes with the mend.

## MPICH

`Blocks.StayApartIfOneMachineHasNoSharedMemory` replaces `shmat` to refuse a rank its shared memory. Debian's MPICH runs on UCX, which hooks that call and so bypassed the test's. The memory was granted, and the test saw joined blocks.
With `UCX_MEM_EVENTS=no` the same binary passes, so that one test now sets it. No assertion changed.

## On two cores

At cd97eb0f we ran 131 of the 346 entries of CTest on two cores, and all passed, in 4,073 s. They were chosen among those that had changed since 0.6, for many ranks, deadlines or speeds: the fault tests, the launcher's, the exchanges' and the FFT's, most of the C++ tests of a run, and the longer ones of stores, bindings and accuracy.
The other 215 did not run on two cores, nor did any test that was added after that commit.

## Sharing cores between checks

Builds ran at the lowest priority beside the tests, to fill the cores that those left idle. At first they took a quarter of the tests' time all the same: Linux shares a core equally between sessions, whatever their processes' priority. With the session's own `/proc/PID/autogroup` at 19, they took a tenth.

## The stores of 0.7

`tests/release/stopped/0.7.tar.xz` was written by 13f90404. It has manifests 1 and 7, roster 5 and votes 8. Manifests 8 and 9 and roster 6 are only written in cases that its two jobs do not meet.
