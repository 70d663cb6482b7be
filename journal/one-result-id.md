# One result id

This replaces the rule in [what-a-result-is-made-from.md](what-a-result-is-made-from.md).

**The problem.** Five mechanisms asked what a run had read, each with its own list in the record and its own table in the process.

| Mechanism | Its question | Its guess |
| --- | --- | --- |
| `Dependencies` | Has a run that was read taken another pass? | That frames read in rising order may be extended; that a folder which the program removed is scratch |
| `Forerunner` | Has another problem taken a read run's place? | That arrays' names tell a shot from a stage |
| `EarlierRuns` | Has any earlier run changed? | That four sums tell an unsaved run's problem; that a reopened run is a window |
| `Handed::origin` | Has an unsaved run handed on other values? | That it may start over once |
| `Place::replaced_before` | Has any result been replaced? | A sum of steps over all earlier folders |

The journal's own table of pairs shows that no act serves both programs of a pair. Five known issues were such pairs.

**The rule.** A finished run has a `ResultId`: its pass, its steps, and, if it may be lossy, the start that took its last step. A later run lists the id of every run that had ended on its ranks, and marks those that it read.
If one that counts differs, the start is refused, and `SBX_UPSTREAM` says `redo` or `keep`. The start's number in the id covers a failed last save and a fallback, which each had a counter.

| Case | Choice | What lost |
| --- | --- | --- |
| A read run has started over in its own store | The reader follows by itself | To ask would make every tighter tolerance take two commands, and nothing is guessed here |
| A plain shot after a changed run | The solver's comparison decides. It starts over only if an earlier run was taken again | To refuse every later run of a survey |
| Runs that save nothing | One entry for all, which is new in each process | A tolerant summary of each: 134 lines, a cap of 4,096 runs, and still refused for last digits |
| When does such a job hear of it? | A warning in its first start, and a refusal at a resume | A refusal at the first start stops programs that never resume |
| A read run is skipped | No change, unless the start has a saved run that the reader does not know | To refuse always would put `keep` in every migration's script, where it hides real changes |
| A launcher's restart | It keeps the steps, also under `redo` | `redo` stays in the environment, so a job with a scratch run would start over at each failure |
| A restart that cannot show the run to be the same shot, and has swapped one unread saved run for another problem | Refused, as before | To keep is stale if the program changed its mind. To redo stacks nothing if it skipped finished shots |
| An independent run that has read nothing | Lists the last 64 runs | The whole list grows by 43 bytes a shot in every manifest |

Runs on other threads count as before. One that ends between the restore and the first step is compared then, when it is too late to start over.

**What stays.** `Handed::origin` still tells that a sum on other ranks is the same sum. That is a comparison of bytes, and decides no rerun.

**Wrong guesses.** I took any two such runs in different folders for a swap, and thought the case too narrow to matter. A tester hit it within ten minutes, with a self-test in `mkdtemp` and a crash after the last run. Each entry now has one number of its problem's outline, which can only lead to that refusal.
A run that took an earlier one's folder also took its place in the process's list, so on reopening it missed the runs in between.
I threw the refusal before the solver was compared. Thirteen tests of handed sums then got "an earlier run has changed" in place of "other bytes in stack", which says more. The comparison now speaks first.

**What it costs.** A program with a self-test and a sum needs `independent`. A job that grows by windows needs `keep`. An `independent` run no longer notices frames that were read before it was made, which the manual had always excluded.
