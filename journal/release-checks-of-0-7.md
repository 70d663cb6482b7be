# The slow checks of 0.7

A model ran `scripts/release-check` while the release's last features were being written, on a host with 32 cores and a load of 50 to 120. The checks had at most 8 of the cores, at a low priority, and mostly got 3 or 4.

| Check | Commit | Result | Time, with its build |
| --- | --- | --- | --- |
| `mpich` | 74b6a636 | 73 of 74 passed. The other was the test's fault, and passes now | 2,436 s |
| `threads` | 74b6a636 | **Failed, and did not finish.** Of the first 82 of 113 tests, 72 passed, 8 overran their time limit, and 2 had reports | Over 6,600 s |
| `sanitizers` | c4fa24b7 | **Did not finish.** It was stopped after 2 of 114 tests, which passed | Over 4,200 s |
| `packages`, `conda`, `known`, `fuzzers`, `slurm`, `aarch64`, `scale` | | **Not run** | |

The checks need a host of their own. A test that takes 7 s under MPICH passed 1,200 s under the thread sanitizer here.

## MPICH

`Blocks.StayApartIfOneMachineHasNoSharedMemory` replaces `shmat` to refuse a rank its shared memory. Debian's MPICH runs on UCX, which hooks that call and so bypassed the test's. The memory was granted, and the test saw joined blocks.
With `UCX_MEM_EVENTS=no` the same binary passes, so that one test now sets it. No assertion changed.

## The thread sanitizer

One of the tests that timed out, `derivatives_test_10`, had passed in 479 s when the load was lower. The other seven have not passed yet, so a hang is not ruled out.

`checkpointer_test_4` and `archive_simulation_test` have 0.6's report: the main thread touches or frees what a `std::packaged_task` had read, in `ThawWatch::on_own_thread` and `base::in_background`. In each case it has waited for the task's future, which should order the two.
Our first guess was a wait that had given up on the overloaded host. But the second test gave such reports again by itself. A small program with the same future and a detached thread gave none in 7,175 rounds.
