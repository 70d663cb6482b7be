# How runs in turn end

Runs in turn are now [declared](declared-turns.md), which replaces what this page says of finding partners and their cuts.

When one of two partners is finished, the turn's term may be in the image or still to come. 0.4 guessed: it watched checksums of each member's `Bytes` and
results in the last two turns, and expected a term where the turn before had one. Three programs still gave a wrong image with exit code 0.

| Program | Why the guess failed | Now |
| --- | --- | --- |
| The eldest is finished short of its last step, before the term | Nothing had been watched, since no end was near | That `finish` is refused |
| A `finish` gives a lossy partner's verdict, and only every second turn has a term | The turn before had none | The same |
| A finished receiver gets a source with a new folder, and the loop never calls the receiver | Nothing tied the two | The new source's first step is refused |

[A run ends only after a whole body](whole-bodies.md), so the watch is deleted, with the verdict that it put off. `tests/run/partners_test.cpp` has each program with and without its line.

## What stays, since it only chooses when to save

`end_here` says that the work is whole. It does not say that the turn is: in `a.step(); a.end_here(); a.finish(); b.step()` no memory changes, and
`b` is one step behind. I first meant to cut the group at every `end_here`. A loop that `a` leads would then resume without `b`'s last step. So:

- An eldest that ends while a partner has yet to step, or is within a step of its own loop, commits alone, and the others follow at their next call. A start in between goes back to the cut before.
  A group with no cut yet makes one before the eldest's last step, for that.
- A younger run's end still counts from the eldest's next save. Saving all at once would be a little sooner, but would trust the word where nothing needs to.

A term after `end_here` is refused at the next call. By then the eldest's `finish` may have saved the group without it, so that refusal asks for new folders.
A kill before that call loses the term unseen: no test can tell it from a turn that has none.

## A partner ends with the run that ends the loop

```cpp
while (b.step()) { a.step(); add_term(); if (has_faded()) break; }
a.end_here(); a.finish(); b.finish();
```

This passes the test of open bodies. But given again, `b.step()` would return true and the term be added twice.

| Option | Why not, or why |
| --- | --- |
| `end_here` ends all members | A long run goes on after each window |
| Refuse `b.finish()` until it has its own `end_here` | It refuses the many loops that are right with one line |
| Any `end_here` passes to a partner that is finished with no further step | A short run at its last step would end a long one that has a large budget, and more steps for the short one would do nothing |
| **Only one for good, short of the last step** | That is a `break`. The partner's own `end_here(for_now)` overrides it |

A kill between the two `finish` calls still leaves `b` unended, which looks like a run that is meant to go on. So the manual asks for `end_here` on each.

## A finished run without its partners

Its checkpoint names the runs that it took turns with. While it is open and one of them has not been opened beside it, only they may step. The test is in each step,
since such a loop never calls the finished run.

My first version refused a sound program: a wide run had two partners on disjoint ranks, and each rank sees only one. So a rank that has met a partner on fewer ranks
takes the others to be elsewhere. The older tests of replaced partners stay, since they only refuse, and cover a loop that takes no step at all.
