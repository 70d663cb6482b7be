# The slow checks of 0.7

A model ran the checks of `scripts/release-check` on 14 cores for 100 minutes, while the release's last mends were landing. **That was too little for all of them,** and each ran on the commit that was newest when its build began. The fault campaign is not in this table.

TABLE

The thread sanitizer took 33,000 core-seconds, and the other sanitizers' build alone over 7,000. So the whole needs about two hours of 14 cores more than we had planned for it.
An earlier try had 3 or 4 cores of a host with a load of 50 to 120. It finished only `mpich`, and eight tests overran their time limit under the thread sanitizer. All eight have now passed, so none had hung.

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

`flips_test_2`, `tiers_test_2` and `stability_search_test_2` take about 50 s each. Under the sanitizer, and beside a compiler, each was within two cases of its end when the limit of 1,200 s came. `pricing_test_3` passed after 1,155 s.
A profile of `derivatives_test_10` had three quarters of its time in the sanitizer's checks of reads and writes. The limit is only there to end a hang, so it is now an hour under a sanitizer.

## MPICH

`Blocks.StayApartIfOneMachineHasNoSharedMemory` replaces `shmat` to refuse a rank its shared memory. Debian's MPICH runs on UCX, which hooks that call and so bypassed the test's. The memory was granted, and the test saw joined blocks.
With `UCX_MEM_EVENTS=no` the same binary passes, so that one test now sets it. No assertion changed.

## On two cores

TWO

## Sharing cores between checks

Builds ran at the lowest priority beside the tests, to fill the cores that those left idle. At first they took a quarter of the tests' time all the same: Linux shares a core equally between sessions, whatever their processes' priority. With the session's own `/proc/PID/autogroup` at 19, they took a tenth.
