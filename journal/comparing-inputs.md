# Comparing the declared inputs at a resume

**Problem.** A resume took a few test states for proof of the same problem. They are proof only for a linear step, and even there a loud source hid a quiet one. Declared inputs were compared only if the run had sums, and only on the same boxes.

**Rule.** Every store has sums of each input. One that differs beyond round-off is refused. A step that is not linear resumes only on declared inputs or a fingerprint. A launcher's restart needs neither, nor does a run that 0.5 began. But that restart [compares those that are declared](bugs/edit-before-a-launchers-restart.md).

| Option | Outcome |
| --- | --- |
| Take the stored steps again, and compare | Built as a trial. It refused four kinds of sound program, and kept a survey under a time limit from ending |
| One checksum of each input | It refuses another CPU's last digit, and says nothing on other boxes |
| Store the inputs | Not built. A model is as large as the state, and its layout is still not known |
| A new call that gives an input's box | Not built. Every program would have to change |
| Sums that ignore the order | Not built. Ghost cells and profiles repeat a value as often as the boxes make them |
| **Weighted sums in each order that fits the sizes, and the ranges of the values** | Chosen |

## What is compared

An input has a column for each array or number in it, and a column has a *form* for each order that fits: by rank, the same on all ranks, by the nodes of a box, face or edge, or in slabs of another axis.
A form is an exact digest, 16 sums of the values, and 16 of their fourth roots. If any form of the store agrees with any of this start, the column is the same.
The *ranges* are the lowest and highest value in each of 32 bins. No layout moves them, unless it changes the values.

| Finding | Example | Outcome |
| --- | --- | --- |
| Certain | A sum is off by over 2e-6 of its norm, in an order that is known | Refused, also under a fingerprint |
| Scaled | A few shared reals have changed by [the ratio of the boxes](bugs/box-length-taken-for-an-edit.md) | Refused, but for a launcher's restart, or a fingerprint where the probes suffice |
| Likely | On other boxes, other ranges, or another whole number that all ranks share | Needs a fingerprint |
| Possible | Only the roots differ; the same values in another order; other names; untyped bytes that may be round-off | Needs one, unless the step is linear, never changes and sums nothing |

An edit of a source that is yet to come looks like any other, and so does `1 - exp(-1e-4)` on another CPU. `SBX_ACCEPT_CHANGED_INPUTS` is the way on for those. A fingerprint is not, since a stale one is the very slip that this guards against.

## What it cannot see

- On other boxes, an input with a layout of its own is held only to its ranges. One cell of a smooth model can change within them, and a local index is not compared at all.
- One value counts against the norm of a sixteenth of all. By that formula, among 1e9 like values it must move by about 1%.
- An input that is not declared. `source_moved_and_back` has a linear step and declares none. Its edited and its unedited resume make the same calls with the same results, so only a rule that refuses both could refuse one.
