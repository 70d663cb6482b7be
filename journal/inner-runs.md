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

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### A run inside another

A stop is heard by the run that is stepping, and that one cannot save an outer run in the middle of its body. So if both save checkpoints, a run may `begin` or `restore`
only if the last cut of every other open run is saved. That holds too for a finished run that you open only to read, and for a member that begins late. It holds again at a run's first step.

| The outer run | The inner `begin` |
| --- | --- |
| Has taken no step in this start, or is in its first body | Goes on |
| Had an inner run in the body before | Goes on, since sbx saves each such step, and waits for that save and its archive |
| Called `save_next` in the body before, or had a save due at that cut | Goes on |
| Is sealed, since `step` has returned false or `end_here` was called | Saves it there first, if the inner run has all its ranks. If not, call `save_next` on it first |
| Has been finished | Goes on |
| Anything else | Is refused |

So an inversion that solves a run in every body needs nothing. One that does so now and then says when:

```cpp
while (outer.step()) {
  const auto n = outer.steps_done();
  if (n % 50 == 0) solve_inner(n);
  if (n % 50 == 49) outer.save_next();   // the next call of step saves step 49, and waits for that
}
```

A stop or a failure in the inner run then resumes the outer one at step 49. It takes step 50 again, and the inner run goes on from its own checkpoint.
A save by `every_steps` is skipped while the one before is under way. The inner run may still begin, and a stop in it then resumes from that earlier save. `save_next` is never skipped.

An inner run's body sums into its own `Bytes`, which you add to the outer run's after its loop. A sum that goes straight into the outer run's is refused, unless both protect it.
So are frames and kept arrays that it gives to any other run which is open and not finished.
Its body may read the outer run's arrays. So in the outer run's second pass, an inner run with a body and results is taken again.

`save_next` is collective. It saves at once if the run is sealed, and does nothing in a run that saves no checkpoints. For runs in turn, call it on the leader.

In a loop on `end_step`, solve the inner run before the `end_step` of the step that it belongs to:

```cpp
for (auto n = outer.restore() + 1; n <= steps; ++n) {
  if (n % 50 == 0) solve_inner(n);
  take_step(n);
  if (n % 50 == 49) outer.save_next();   // the end_step just below saves
  outer.end_step();
}
```

What such a loop keeps or appends after that `end_step` belongs to its checkpoint until the inner run begins.
With no `save_next`, or with results and an inner run on fewer ranks, a stop may take the loop back to the save before.
