# Runs in turn are declared, and are saved at the top of their loop

## The problem

sbx used to find partners, the top of their loop and a turn's last output from the order of the calls ([one cut](one-cut-for-runs-in-turn.md), [their ends](ends-of-runs-in-turn.md)).
Seven scripts showed sound jobs that it refused. It also gave wrong answers. Each program below was given twice, on two ranks:

| In the loop, the program | Right | Before | Now |
| --- | --- | --- | --- |
| Finishes a run, and halves its `Bytes` | 15 | 64, 64 | 64, 64 |
| The same, with `save_next` between | 15 | 64, then **30** | 64, 64 |
| Finishes a run, and halves its array | 2 | 2, then **4** | 64, 64 |
| Hands a sum through windows that only the short runs protect | 36 | 64, then **26** | 36, then 64 |
| Doubles that sum between two windows, and is killed there | 46 | **26** | 64 |
| Finishes and closes a run, and halves its image | 15 | 15, then **30** | The same: see [the last section](#what-no-test-can-see) |

The second and fourth have one cause. A save came before the comparison that refuses what follows it, so the same command resumed past the refusal.

## The design

`Turns::next` is the top of the loop. A group is saved there, or where it is sealed, and a seal holds until the next `next`. So every checkpoint has the memory of a call of `next`.
A resume is sealed until its first `next`, and so reaches that call with that memory. The order and the kind of the steps do not come into it.

The store's protocol is as before. Each member commits under a new mark, and the leader then commits a manifest with those marks. A member may also save alone, in its `finish`.
That counts only once the leader names it, at a cut, and a cut first compares the finished member's memory. So a refusal repeats, with nothing stored about it.

| Choice | Why | What lost |
| --- | --- | --- |
| The run that begins first leads | Its manifest is already the decision, and old stores resume as they are | A store of the group's own. It needs a folder, an archive and a third commit, and an import of old stores. A leader with no steps gives the same |
| The leader is not finished while another has steps left | Its `finish` counts at once, before what follows it can be compared | Handing the lead on, with a veto of the last cut. That was the cause above, and cost a start that ends with 70 |
| A blocking vote in each `next` | Members on some ranks must agree on whether the loop goes on | The background agreement of a lone run, which is a round late |
| A due save waits for a turn that has measured the energy | Rounding needs it | Saving at once, losslessly |
| No due save in the `next` after a member's last step | A resume from there skips what follows that window's loop | Listing ended partners in the record |
| Undeclared runs are refused as the second steps | Nothing has been saved then, unless a save fell between the first run's steps of one turn | Refusing when the first steps again, after the second may have saved mid-turn |

Only the chosen designs were built. A turn of two runs of four values, in Python on two ranks of a busy host, took 24.5, 22.5 and 23.9 us before, and 23.9, 23.3 and 20.5 us with `next`.
The image was checked in each run. Across machines the vote costs one reduction's latency a turn, which has not been measured.

## Saves between two turns

`save_next`, a `keep` after `finish` and the start of another run save a sealed group at once. What follows can still be refused, and the same command would skip it.
A veto of that cut would need a cut before it, and frames that may be erased. So that refusal leaves `.sbx-refused` in the leader's folder.

## Saves before the refusal of undeclared runs

A run that takes three steps a turn was saved at step 2, before its partner stepped and both were refused. With `Turns` added, it resumed there and gave a wrong image.
That refusal now leaves `.sbx-refused` too, if the start has begun to save a step of either run. `next` looks for it in each member's folder, since the saved run need not lead.
Nothing is deleted. A run that steps alone until its partner joins makes the same calls, and its saves are sound, so its user removes the file and goes on.

A start that is killed or stopped between that save and the refusal leaves no file, nor does the next unless it saves too. Its store is like a sound one of 0.4 whose partner joins late, which must resume.
At first the refusal only warned there, and the mended program went on in the middle of a turn. Now it leaves the file for any run that has resumed from a checkpoint with no link to its partner.
The owner of such a sound store removes one file. Every first call of a run looks for the file, and not only `next`: each undeclared start could save a few more steps, until one reached
that run's last step within the first turn, and was not refused at all.

A new folder with the old fingerprint followed the old store without seeing the file, and gave 1245 for 1155. The refusal is a fact about a checkpoint, but only a folder knew of it.

| Option | Verdict |
| --- | --- |
| Look for the file in the folder that saved the checkpoint | A folder that was removed would pass for one whose user had accepted the save |
| Pass the refused store over, and start at step 0 | Its partner may follow its own store, and the two would be out of step |
| **A note in the stores and the archive, which refuses every folder without the run's mark** | Chosen. One test covers a visit, a reused name and an archive, and comes before any claim or branch |

The note names a step, since a start may save the same step again, and goes once all checkpoints are past it. An archive that a launcher's restart has not claimed yet gets none.

## Frames of a finished member

An unrelated run may step beside a member that has resumed finished. If it stood in for the lost partner in an undeclared loop, a change to the member's `Bytes` was refused, but frames were not.
They were made from the member's last field, and replaced the right ones. An inner run's loop that gives frames to its outer run is of the same kind: a resume skips those bodies.
So the comparison of [memory outside the group](memory-outside-the-group.md) now also counts the frames and kept arrays that each unfinished run outside the cuts has been given.
To refuse every step beside a finished member, as before, would refuse a loop that only reads or erases its frames.

## Sums and clocks of windows

A clock that each window sets from its number has the calls and bytes of a sum that is handed on. No first start can tell them apart, but a resume can: the clock comes out as before, and the sum blank.

| The resume | Is judged by |
| --- | --- |
| In a window | That run's own first bytes |
| Between two | The leader's `handed_on`: digests of what the first window began with, for each name that a later one began otherwise with |
| After the last | Refused, unless it opens a window |

I first left out the last row. A finished job that was given again then opened no window, and ended with a sum of 0 for 36. The price is that a program with a clock must open its last window again.

A window that starts from the long run's field gets a later field at a resume. Skipping the comparison of first states would let an edit go unseen. So only an array that is a bit-for-bit copy of an open run's,
in the first start and in the resume, is replaced by the one that the store has kept.

## Wrong guesses

- A member that resumed finished was saved at each cut. The leader's end then sealed it, and refused a program that scales its image after the loop. It now stays out of the cuts.
- Only a member's own ranks see it closed. If that was in a start's first turn, the others missed it. A search found this: 140 random programs of 2 to 4 members on parts of 3 ranks,
  with steps of both kinds in random order, early ends and an inner run. Each was given seven times, with about 280 kills, 280 stops and 140 wiped stores in all. No image was wrong. All those runs were lossless.
- A tester found three sound programs refused. An audit heard only members at their last step, and one that was taken back had to reach it, so a group that ends early got no second pass.
  And `end_here` on some ranks sealed only those, so the leader's `save_next` saved nothing. It now seals the rest.
- I expected the code to shrink by 1,100 lines. The change removed 1,918 lines from `src`, and added 1,902. The guesses went, but the tests of a resumed group, the second passes and the cures for windows take as much.

## What no test can see

Take a program P that halves an image in the turn that closes its run, and a program Q that does not. After the close sbx has no address of that memory, so both make the same calls with the same bytes, and leave the same stores.
Q is sound, and must resume past that turn. So P does too. The same holds for any sum that no run protects.

If P is killed between a save that it has asked for and its next call, it has done nothing yet that Q has not. That covers a change just after `save_next`, and a sum that the first window is about to hand on.
Such a P is refused in any start that passes that place, or that resumes in a later window.

## A `Turns` that is added after a kill

P takes three steps of one run a turn, with no `Turns`. It is saved at step 2 and killed before any refusal. Given its `Turns`, it resumed within that turn, and gave a wrong image.
I had called that beyond any test, since a sound Q that takes two steps alone and then declares its `Turns` seemed to leave the same store. That was wrong.
A loop on `step` is saved as it begins the next step. So P's checkpoint shows a third lone step, while Q's step 2 is saved by `next`.
Record 13 has a flag for such a *lone cut*, and a member that has resumed from one is refused at its first `next`, as above.
I first thought that no unchanged program on `step` could meet that. But a run that goes on alone after its partner has ended passes their `next` at a resume. So a run with links is refused only beside a new member that has steps left.

On `end_step`, P and Q do leave the same store. The flag is then set if another open run has steps left. Q's first `next` saves that step again for the group,
so Q is refused only if it is killed between the two saves. It then loses nothing, and goes on once the file is removed. `.sbx-saved-alone` stays, and tells that removal from a first resume.

The tests are `tests/run/declared_turns_test.cpp` and `skipped_work_test.cpp`.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Runs in turn

```cpp
source.begin(source_solver);
receiver.begin(receiver_solver);
sbx::Turns turns(source, receiver);
while (turns.next()) {
  source.step();
  receiver.step();
  add_to_image();                   // either run protects the image
}
source.finish();
receiver.finish();
```

The runs of a `Turns` are the *members* of a *group*. A *turn* lasts from one call of `next` to the next. The group is saved as one in `next`,
whenever a member's save is due, and a resume comes back to that call. That place is a *cut*. The steps wait for these saves.

- Any steps may follow `next`, in any order, by `step` or by `end_step`. A member may take several in a turn, or none. A turn's other work may come anywhere in it.
- `next` returns false once no member has a step left, or if the pass must be taken again. A member's `step` returns false only at its end.
- Nothing is saved within a turn, and a stop waits for `next`. So call it also in a loop that takes one member's remaining steps.
- Let `steps_done` and protected memory decide what a turn does, since a resume starts with those alone.
- The member that begins first is the *leader*. It must have the ranks of all. The others may have any of its ranks, and each rank declares the runs that it has.
- All members save checkpoints, or none does.

| | Declare | Add a member | Top of the loop | Close |
| --- | --- | --- | --- | --- |
| C++ | `sbx::Turns turns(a, b, ...)` | `turns.add(c)` | `turns.next()` | Its destructor |
| Python | `turns = sbx.Turns(a, b, ...)` | `turns.add(c)` | `turns.next()` | `turns.close()`, or `with` |
| C | `sbx_turns_create(a, b, &turns)`; `b` may be `NULL` | `sbx_turns_add(turns, c)` | `sbx_turns_next(turns, &goes_on)` | `sbx_turns_destroy(turns)` |
| Fortran | `type(sbx_turns) :: turns`, `call turns%create(a, b)`; `b` is optional | `call turns%add(c)` | `turns%next()` | `call turns%destroy()` |

Only `next` is collective, over the leader's ranks. It costs one small reduction. A run may be declared before or after its `begin` or `restore`.

Saved runs that take turns with no `Turns` are refused as the second one steps.
If one has been saved alone, in that start or an earlier one, sbx leaves `.sbx-refused` in its folder, and refuses that run from then on. Remove the file if the save fell between two turns, or else start over with new folders and fingerprints. The stores have a note of the refusal too, so no new folder goes on from that save.
Runs that save nothing need it only for a second pass.

`solve` on a member calls `next` itself before each step. Step the others in its `after_step`, begin them before it, and finish them after it. It needs the ranks of all.
So it is with a [loop of tasks](../docs/tasks.md), where the others step in the output task. A group can have one such member.

To couple runs that share no rank, let a run on all their ranks lead. That needs a folder and one protected item, and may have `steps = 0`.
One run's step must not read another's changing field, which sbx takes for a hidden source and refuses. For Born modelling, protect both fields in one `Run`.

### What the group protects

Protect a sum in one member, and in one that steps from the first turn on. A change to the `Bytes` of a member that has not stepped yet, or of an open run outside the group,
is refused at the next cut or at the end of the loop, unless the group protects the same bytes too. sbx sees that only for runs with no ranks beyond the leader's.
Two members on the same ranks may both protect a sum under one name, if both begin before either steps. But a resumed start then refuses a second pass.

A resume is refused unless these hold:

- No protected memory of any member changes between the restore and the first `next`, or in a turn that takes no step.
- Each member that was under way has begun and is declared by the end of the first turn.
- The runs begin in the same order, and none has another store than it was saved with. Remove the folders of all or of none, also once they have finished.

You may open a finished member alone, to read its results. You may give finished members more steps if they ended in the same turn.
If one ended while another went on, more steps would not meet as they do in a new start, so its `begin` refuses them.

### Ending the loop

If you leave the loop before `next` returns false, say that the turn is whole. Call `end_here` on each member whose steps are over:

```cpp
while (!has_faded() && turns.next()) { ... }
source.end_here();
receiver.end_here();
source.finish();
receiver.finish();
```

`end_here`, `audit` or `finish` of any member ends the turn, so no step may follow before the next `next`. The group is sealed until then. Scale an image after the `finish` of all.
If a member ends for good short of its last step, so does each that is finished with no further step. To let one go on in the next start, call `end_here(Ending::for_now)` on it.

The leader cannot be finished while another member has steps left. Any other member can, at the end of a turn. So begin the longest run first:

```cpp
while (turns.next()) {
  receiver.step();
  const auto n = receiver.steps_done();
  if (n > 200) continue;
  source.step();
  add_to_image();
  if (n == 200) {
    source.end_here();              // after the term
    source.finish();
  }
}
```

Such a `finish` counts from the group's next cut: the next `next`, or the leader's `finish`. Beginning another run or calling `save_next` on the leader brings that on, and so do `keep` and `erase`
on a finished member with the ranks of all. A failure before then takes all back to the cut before, whose frames stay until then.

A resume from a later cut skips the turn that finished the run, and loads what its `finish` saved. So leave its arrays and `Bytes` alone until the loop is over, and scale its image then.
A change is refused at the next cut, unless a member protects the same memory too. For that sbx reads them, so **close a finished member before you free or reuse its memory** in the loop.
Once it is closed, that memory is not protected, and a resume does not bring back what you did to it.

If you bring on a cut between two turns, and what follows it is refused, the same command would resume past that work. So sbx leaves the file `.sbx-refused` in the leader's folder, and refuses every start until you remove it.

A member may be closed with no `finish` only if `next` has been called since its last step and no member has stepped since. Once the `Turns` is closed and the others are finished or closed, the last member may step alone.

### Windows

A long run may take turns with one short run after another. It is saved as each begins.

```python
first = long.begin(**solver)
for window in range(max(first - 1, 0) // WINDOW, windows):   # from the window of the last saved step
    with open_window(window) as short:
        short.begin(**short_solver)
        turns = sbx.Turns(long, short)
        while turns.next() and short.step():
            long.step()
            add_to_image()
        short.end_here()
        short.finish()
long.finish()
```

A resume skips the earlier windows, and finds the long run in the middle of one. So:

- Protect the image in the long run. An image or a clock of one window may be the short run's, if you set it before `begin`.
  If short runs hand a sum on, a start that skips one is refused. Then open every window at each start: finished ones take no step.
- A short run may start from a bit-for-bit copy of the long run's arrays, which its store then keeps. If it starts from anything else that is worked out from them, put that
  in `Bytes` of the long run in the last turn of the window before, and start it from those. Otherwise its resume is refused as another problem.
- The loop above opens the window of the last saved step, also if that has ended. A start that skips it is refused if it lacks its verdict,
  or if it is the last of windows whose `Bytes` began differently, as with a clock. sbx cannot tell that from a sum.

If the short runs have only some of the ranks, or long work comes between two windows, call `save_next` on the long run after each window.

### Second passes

If one member needs a second pass, all go back:

```cpp
do {
  while (turns.next()) { ... }
} while (!(source.audit() & receiver.audit()));
```

If another has finished by then, also a window that this start has skipped, `audit` throws `run_again`. If their ranks differ, audit all before you finish any.
In the long run's second pass, `begin` takes each short one back. If a short run's `audit` returns false, take its window again with that run still open.
Beside a loop on `end_step`, leave `audit` out and finish the lossy run first: the next start then takes both back.
A resume is refused if one has gone back to step 0 alone, unless `begin` is called for all, on the same ranks, before the loop.

### Archives and copies

Give each run an archive of its own, or none. The steps also wait for the archives of all but the leader, and those keep two checkpoints or more, so that
the archives always have one cut in common. If one of them fails, the leader is not archived either.

On four or more machines their checkpoints get a third copy. If a member still cannot read its share of the newest cut, the start ends
with 70, and the next takes all back to the cut before.
