# The slow checks of 0.7

A model ran `scripts/release-check` while the release's last features were being written, on a host with 32 cores and a load of 50 to 120. The checks had at most 8 of the cores, at a low priority, and mostly got 3 or 4.

| Check | Commit | Result | Time, with its build |
| --- | --- | --- | --- |
| `mpich` | 74b6a636 | 73 of 74 passed. The other was the test's fault, and passes now | 2,436 s |

## MPICH

`Blocks.StayApartIfOneMachineHasNoSharedMemory` replaces `shmat` to refuse a rank its shared memory. Debian's MPICH runs on UCX, which hooks that call and so bypassed the test's. The memory was granted, and the test saw joined blocks.
With `UCX_MEM_EVENTS=no` the same binary passes, so that one test now sets it. No assertion changed.
