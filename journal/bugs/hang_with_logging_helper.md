# Work and hangs that the launcher could not see

Models that tested 0.3 and 0.4 found these.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `hang_with_logging_helper` | Stuck ranks were never restarted | Any write by a rank's child counted as work | Under a rank that polls in MPI, and so does not wait for it, a child counts only if it is busy | `test_a_helper_that_logs_does_not_hide_a_hang` |
| `work_on_another_host` | `sbx supervise` took `still_working` on another host for a stall | That rank has no pulse page | It writes a line to standard error four times in a stall timeout, which the supervisor takes out | `test_a_rank_on_another_host_can_say_that_it_works` |
| `hung_archive_holds_supervise` | A finished job stayed for as long as a disk hung | mpirun cannot reap a rank whose thread is blocked | After 5 s the supervisor ends, if a stop has failed, or if all ranks are on its host and have exited with 0 | `test_a_hung_disk_does_not_keep_a_supervisor_from_ending` |

**What is left.** A supervisor cannot see work on another host before a `Run`. That half of `work_on_another_host` passed both before and
after this change. With ranks on other hosts it cannot know that they have finished, so a hung disk still holds it.

`work_taken_for_stall_2` is open. Ranks that compute a third of the time and poll for the rest have about 1.5 times as much user as system
time by estimate, and a plain wait has up to 1.2 ([work-in-the-kernel.md](../work-in-the-kernel.md)). With more ranks in turn the gap closes, so
no lower limit was tried.

A later model ran both scripts once on a heavily loaded host, where they passed with no change. That is their timing, so they stay listed.
It tried no fix: counting MPI's messages as work would hide the hang of a job whose ranks ping each other.

`work_on_another_host` has [since been mended](../where-a-rank-is.md), and an attempt on the other has failed.
