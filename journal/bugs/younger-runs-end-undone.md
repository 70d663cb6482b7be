# A kill undid a younger run's finish, keep and erase

A model that had mended runs in turn wrote `kill_undoes_finished_partner`. The loop ended by `steps_done`, and the younger run finished, kept the sum of its frames and erased them. A rank was killed before
the eldest's next step. The next start went back to the last cut, whose frames were gone, and exited with 64.

**Cause.** With no `step` call after the last step there is no top of the loop to cut at. So the run's last save counts only from the eldest's next, but `keep` and `erase` acted as if it did already.

**Fix.** Two parts.

- Before such a `keep` or `erase`, the eldest is saved if the turn is seen to be over: each other run has no `Bytes` and no results, or those have changed since the last step. It saves again at its next step.
- While the end does not count, the held checkpoint keeps its frames. A restart then repeats the steps since that cut, and the `keep`.

| Option | Verdict |
| --- | --- |
| Always save the eldest | A program that adds the turn's term after `finish` would lose that term |
| Save the eldest at the top of the last turn | One that adds it before would lose it, since its loop is skipped after the restart |
| Save it in `finish` | Files that the client writes later in that turn could be missed. An undone `finish` costs only time |

The first two programs make the same calls, so only a change to the output tells them apart.

**Test.** `test_a_kill_loses_nothing_of_a_younger_run_that_has_finished`.

**Cost.** One more save of the eldest, and a digest of the `Bytes` after a run's last step. Where the eldest cannot be saved, as when it has more ranks, the erased frames of one checkpoint stay until the run is next started.
