# A run inside another

An outer run solved an inner one after its step 50, and a stop came in that. The job ended with 75, and the outer run resumed at step 0:
49 steps were lost behind an exit code that says they are saved. The inner run hears the stop, and the outer one is then in the middle of a
body, where it cannot be saved. 0.4 saved each step that had had an inner run, and the step before the next by their last gap. The first
inner run, and any off that beat, had nothing.

| Option | Why not, or why |
| --- | --- |
| Save the outer run as the inner begins | Its body is half done, and a resume would skip the rest, the inner run included |
| Copy the state in every step | A copy in each step of every run, for the few programs that need it |
| Leave the stop to the outer run | The inner run may outlast the allocation |
| Predict better | Nothing announces the first |
| **Refuse the inner `begin` unless the outer run's last cut is saved** | It is an exact test, and `save_next` gives every program a way on |

The prediction is gone, and with it one save for each inner run that was foreseen wrongly. The same program is now refused at its first inner run. With
`save_next` it resumes at step 49, also from its archive alone (`tests/checkpoint/test_inner_runs.py`).

## What the rule needed beside it

- **No refusal depends on the disks' speed.** A save for an inner run is never skipped, as it was in 0.4 if the one before was under way. One that is due by
  `every_steps` still is, and I first refused the inner run then. So a program that saved in every step was refused by chance. Now the save under way counts, and a stop
  loses at most the steps that were taken during it.
- **A sealed run is saved where it stands.** That covers a forward run whose loop has ended, and the long run between two windows. 0.4 cut the windows
  one turn before their end, since that was the last turn known to be whole, and resumed at step 99 for 100. It now resumes at 100, and that cut is gone.
  The seal is compared first, or a scaled image would be saved.
- **The test comes before the inner run's restore,** which may take over a store or hear the stop. So a run knows its ranks from its construction.
- **An inner run that is closed with no `finish` counts too.** Otherwise a loop that reads an earlier run in every body would be refused in its second.

## Loops on `end_step`

Their commit waits for the results that follow the `end_step`, until the arrays change. An inner run at the start of the next step changes none, so a
stop would have dropped the very save that `save_next` asked for. Such a commit is now released as the inner run begins, and at once if the run has no results.

That is right only if the inner run belongs to the next step, and sbx sees the same calls if it belongs to the last. So saves that sbx chose itself stay held, as in 0.4, and the
refusal tells the program to put its inner run before its step's `end_step`.

By the plain rule, a loop that solves an inner run after every `end_step` would be refused at its first, since no body comes before that cut. So a start's
first `end_step` is exempt. A stop there costs that one step. My first version stopped looking for inner runs on fewer ranks after that `end_step`, and would have refused the second.

## Left open

- An inner run on fewer ranks cannot release a held commit, so a loop on `end_step` that stores results may resume at the save before.
- A program whose due save happens to fall on the cut is not refused, and meets the refusal when its interval changes. It loses nothing.
