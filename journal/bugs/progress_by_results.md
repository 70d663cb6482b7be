# The launcher judged a start by its last Run alone

Models that tested 0.4 found these.

| Script | How it showed | Fix |
| --- | --- | --- |
| `progress_hidden_by_finished_team` | A team with more `Run`s hid another's saves, and the job gave up | A later save of the same run is progress, whichever team makes it |
| `progress_unseen_before_first_step` | Each start finished two shots, and crashed before the third's first step. The job gave up | A new result is progress |
| `new_folders_each_start` | Two `Run`s that are named after the time, and a crash, were retried without end | The same result again counts an eighth of a failure |

**Cause.** A position had only the last `Run` of the ranks that had begun the most.

**Fix.** It also has a save and a result of the whole start. A result is a digest of a finished run's last state, or its name if sbx has none.
Names alone cannot tell a survey that skips its finished shots from a program that does the same work under new names, and results can.
Of several, the highest is taken, so that their order does not matter. `node.votes` keeps them, as format 5.

**What lost.** The last energy was tried as the result, but an exact run does not ask for it.
Counting any save past the resumed step as progress needs no memory, but retries for ever if that save cannot be resumed.

**Test.** `Position.ATeamWithFewerRunsIsFurtherByItsSaves`, `Position.RunsWithNewNamesAreFurtherOnlyByNewResults`, `VoteFile.Version4KeepsEverything`,
`test_new_folders_are_progress_only_with_new_results`.

**Cost.** A survey whose shots all end with the same state, bit for bit, gives up after over 30 crashes in a row. `finish` takes one more checksum and one more sum.

**What is left.** Runs that are named after the time are still retried without end if their results differ at each start
(`new_folders_and_new_results`). No fix is possible. Take a sound survey that names its folders after the time, keeps its own list of finished shots, and fails with that code after every two.
In each start both programs finish two runs with new names and new results, and exit alike. So a launcher that gives up on the first after `k` starts also gives up on such a survey of over `2k` shots, which must go on.
