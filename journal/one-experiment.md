# A resume repeats one experiment

Written by a model. `src/verify/witness.cpp` has the code, and `bugs/edits-before-a-resume.md` and `bugs/sound-resumes-refused.md`
the bugs.

## The fault

0.3 compared a program with its store by a few sums, each held to a fixed share of the loudest thing in it. So a soft cell hid behind
the rock, a geophone behind the hydrophones, and a pulse behind its background. The share took no account of how many steps the
difference would act in. Some sums also depended on the start itself: on an operator's route, or on the restored state.

## The design

The first start fixes a *recipe*: a step, and the amplitudes of the probes. Its results are kept in the store. Every later start repeats it,
the launcher's own too. So do the saves of a linear step, and the end of a lossy run.

1. **Bits first.** One step on a white probe gives a digest that does not depend on the boxes, and one of the receivers' samples. Equal
   digests settle it. That is the usual case, and costs one step.
2. **Otherwise marks.** Half the nodes of one array are probed at a time, so the rest holds only what the step moves there. Each probe has
   four draws, and a node's *level* is the fourth root of its norm over them. Each tile of 4,096 nodes keeps a sum of levels with random
   weights, which shows a few cells, and a plain sum, which shows a slight change of all.
3. **Round-off is measured.** Each probe is also taken at 0.7071 of its size, which rounds otherwise. A mark may differ by 16 deviations
   of that, by a last digit of float, and by `tolerance / (4 steps)`.
4. **Each receiver has its own marks,** and each tile of the initial state is held against its own variation. Both act once, so they may
   differ by `tolerance / 10`.
5. **A step that is not linear** is probed whole, at every factor of 16 up to the size at which the ladder failed.

The older comparisons stay. They serve the stores of 0.2 and 0.3, which get the marks at their first start that takes a step. They
also see a change of sign, which a level does not, and each step's sources.

A save that cannot repeat the experiment marks the store as not comparable, as before. It also records that the step was edited. That
outlasts a restart, so a lossy run cannot pass because its edit was undone or forgotten.

## What differs from the prototype, and why

| The prototype | Now | Why |
| --- | --- | --- |
| Kept two sums of squares for each node in memory, in double: four times a float32 state | The norms are `StateCopy`s, which wait in the store. One array at a time is in memory | Memory. It costs 16 writes and reads of the state for each array, at the first start |
| Sent derivatives by transposes in the experiment, and so planned both routes | It takes the run's own route, with real exchanges | A second set of plans costs memory. The routes agree to round-off and the cut, and what 0.3 tripped over was its local copies, which do not |
| Floored a node's norm at 1,024 round-offs | Also at 2^-24 | In double, the cut of the edge modes would stand out where the true answer is 0 |
| Took its digests of all the half probes | Of one whole probe | An edit too small to flip a bit there is also too small for the marks. It is one step in place of two for each array |
| Fired a weighted sum of all past amplitudes at each save | Not ported | Sources have since been given scales of their own. An onset over 0.618e-7 of that scale mends the same refusal with no step |
| Looked at the saves of a step that is not linear too | Only at those of a linear one | Such a solver may set an unprotected time step between steps, and set it again in `before_steps`. It resumes rightly, and would have needed a fingerprint |

Tried in the prototype, and dropped there: probes of whole arrays missed a soft cell under 10% with `u` and `u_previous`. A limit from the harm
alone refused a double solver whose float model had other last digits. Refusing on bits alone would refuse every rebuild.

## Stops and kills

The experiment's steps are test steps like any other, so they count as progress and hear a stop. It has no state of its own to lose: a
start that is killed in it has saved nothing yet, or has the marks in its store.

## Cost

16 exact steps for each array at the first start, also with no store if the run is lossy: 32 more for two arrays. A later start takes one
more step. A save takes two with real exchanges, where it took two with local copies, and a lossy run with a fingerprint now takes one.
If bits differ, as after a rebuild or with sums in no fixed order, each of those takes the 16 for each array again. The marks take 96
bytes for each tile and array: 1.2% of a float32 state of two arrays before they are packed, and more with more arrays.
