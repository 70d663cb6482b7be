# Declared folders

**The problem.** A folder at a path that had saved nothing could be a moved one, a copy, the next job of a chain, or a new run. sbx inferred which, from inodes, from marks in other folders, and from test steps on every store with the fingerprint.
That code was about 2,450 lines, and had 40 of the 534 files in `bugs`. Each wrong inference had got one more test: `as_namesake`, `may_spoil_moved_original`, `would_spoil_archive`, `follow_archive`.
The histories cannot be told apart in general. `cp -a a b; mv a c` leaves in `b` what `mv` to another disk does.

**The rule** is one pure function, `decide_folder`, of `SBX_FOLDER` and twelve facts. A run resumes by itself at the path that saved it. Elsewhere the user says `moved`, `copied` or `new`.
The start then enters that run's stores, and the ordinary restore does the rest: fallbacks, absent holders, the archive, the comparison. The search had its own copy of each, and compared the solver twice.

| Question | Choice | What lost |
| --- | --- | --- |
| A renamed folder still has its inode. Must it be declared? | Yes | The inode is exact only until a copy has been declared `moved`, after which two folders pass for the original |
| May `moved` give a folder with no mark a finished run's stores? | No, it gets a branch | The line stays in a batch script for good. A chain at a lower tolerance would have replaced last week's result |
| An emptied folder at the saved path | It takes an unfinished run with the same request, and branches from any other | To take always loses the result of `mv out kept`. To ask would refuse programs that reuse a scratch folder, also in a launcher's restart |
| Is the fingerprint enough under `moved`? | For an unfinished run. A finished one must also be comparable | A moved survey with one fingerprint skips its finished shots, and its next shot would get the last one's result |
| Does a chain also need `SBX_ACCEPT_GAP`? | No. `moved` into an unmarked folder says that the files stay behind | Two lines |
| A run on a part of the job's ranks meets an unfinished twin | It starts anew, and says so | To refuse would depend on which team saves first |
| A mark under `new` | Refused: remove `.sbx` | Overriding the mark would drop the only sign that a run was saved |

**Restarts and spares** never ask. A record of the launcher's own job counts as `moved`. If each machine has its own folder and the one with the mark is away, the path decides.
`FolderRule.NeverAsksARestartNorGivesAResultAway` checks that over all 4,096 combinations.

**Wrong guesses.** I first compared rank 0's path with the record's whenever only the archive had the run. The fault campaign's new allocation names each machine's folder after that machine, so it would have been refused. Folders that no two machines share now count as the same path.
I also refused every archive that another folder had written. A trial in the real run's archive is already set aside safely, and three tests said so. The refusal now covers only what it did before: no fingerprint, more loss, or other results.
And I took any mark for a run of the folder's own. A staged copy that has missed a job has the mark of the run before that job's branch, so once the stores were wiped it was denied the archive, and told of no way on. If no store has a checkpoint, an archive that was saved from the same path is now tested as it is for an emptied folder.
A tester found that `copied` was ignored for a copy at its original's path, which passed for a staged folder and replaced the original's result.

**What it costs.** A chain needs one line, and a moved folder one declaration. A chain that extends a finished run in each job, and lacks the line, starts from step 0 with no refusal, since a short trial before the long run looks the same.
