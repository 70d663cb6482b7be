# Damage does not repeat

Written by a model. The decision is `remedy_for` in `src/verify/energy/remedy.cpp`, and its table is `tests/run/remedy_test.cpp`.

## The problem

0.7 had four causes for going back, each with its own rule for retries. Any two jumps within a factor of two, or any two that were not finite, passed for the solver's own. The run then kept the jumped state, and ended its watch.
With one machine that flipped a bit every 100 steps, 10 of 12 lossy jobs of a model tester gave 0 with errors from 0.02 to 3e24. Each start was also blind for four readings, and the fourth changed array of a run gave 64.

## The rule

A run that sees something goes back, and compares. One function takes the earlier sightings and the new one, and gives one of seven remedies. A jumped state is kept only on evidence that the solver made it:

| Evidence | How it is got |
| --- | --- |
| The same size in the same steps: to 1e-5 if exact, and 1e-3 at round-off | The next try reads the energy at the same two steps, and ends its sums there. A restart's noise depends only on its checkpoint, so even a chaotic solver repeats |
| On another machine, if the jump lies on one rank | Two blames drain the machine. With no spare, `sbx node` swaps its ranks with another's |
| For a solver with random numbers: a fourth time and not in one value, either in the very same step or shared by the ranks again | A retry reads each step of the jump, and compares the state with a copy from the step before |
| For an energy that is not finite: the same step, and the same sum of the state's squares | The ranks wait for each reading in those steps |

Lossy steps are given up on less, since nothing is kept: the same size to 1%, or a fourth like jump. The exact pass is still summed.

A jump of the solver's own excuses later ones of up to three times its share of the peak. From then on each step looks for a value that has become the largest by far, which is never excused unless the solver's own jump was one too.

A change between steps is told from an edit by a parity, which the run takes only after a first change. One flipped bit goes back, unless it is the same bit at the same step for the third time. Anything else is refused at the same step again, after as many steps of a start four times, or for the fourth time with no save between.

The checkpoint has the watch's state, as `sbx.watch`, so a restart's first step is judged. A new run judges its first readings two readings late, when it is clear whether the solver goes on like that.

## A sick machine

One of two machines flipped a random bit of the state in one step of 100, for 1,500 steps, beside a spare. Each level had five seeds, and all 15 jobs ended with 0 and gave up no step.

| Level | The machine was drained | Errors of the last state |
| --- | --- | --- |
| `always` | 5 | 8e-4 |
| `lossless` | 4 | 8e-6 to 1.4e-4 |
| `round_off` | 3 | 9e-6, 1e-3, 0.012, 0.017, 0.023 |

An error of 0.023 has 5e-4 of the energy, which is under the 0.1% that a run at round-off could then see.

## One value, where no rank can be moved

Under `sbx supervise` or `mpirun`, a stuck bit and a solver's release into one cell both come again in the same step with the same size. The second try kept either, and a tester's state ended 5e36 off.
A release of a random size was never kept, since it looked like four flips. `lone_value.cpp` now goes by the value itself, which a retry has from before and after its step.

| What the tries show | The run |
| --- | --- |
| The same size, and no bit of the exponent, flipped back, makes the value's change like its neighbours' | Keeps it at the second try, as before |
| The same size, and some bit does | Takes a *probe*: one more try, which scales the state by 1 + 2^-10 before that step, and is thrown away. A flip multiplies the value, so its result grows by that share. A release's does not |
| A probe has shown a flip | Goes back each time, and asks for other machines or ranks. It keeps the jump only if that comes in other memory too |
| Other sizes in the very same step and value | Takes another probe, which [raises that value](bugs/a-bad-word-passed-for-a-release.md). It keeps the jump only if the step adds to it |
| Other sizes under `sbx node`, in the very same step on two machines | Keeps it, from the fourth try on |

An exact pass that is summed follows the same rule. A value that has grown 2^32 times is a flip if it responds to the probe at all, since a forced cell grows less than the state.
A solver may end the job for the probe's state, as by a check of its mass. So the probe leaves a note first, and one with no answer clears the solver.

| Option | Why not |
| --- | --- |
| Never keep one value's jump that has not moved | Every sound release would end its job under `mpirun` |
| Go by the flipped bit alone, with no probe | Nearly any number under 2 has a bit that makes it 16, 256 or 65,536 times smaller. Some of the test's six sound releases have such a bit, and would never end |
| Flip the bit back, and ask the energy | It cannot weigh a quiet cell, or serve a solver with no net input |
| Count the mantissa's bits too | Adding 1 to 300 is one flipped bit, whatever a probe scales |
| Double the state in the probe, so that a flip of a mantissa doubles too | Not built. A solver that takes a tenth off one value doubles too, and in a moving field some bit nearly always explains that. It would never end |
| Give the rank another box | Only programs that let sbx choose their boxes could |

## Faint jumps at round-off

With no replay to clear the solver, the least jump was 0.1% of the peak. A flip of 0.04% left a tester's state 1.7% off, though that solver balanced a hundred times better.
`FaintJumps` now takes any change over a millionth of the peak, which is the energy of an error of 1e-3, if it is eight times the imbalances before it and after it. It waits for two more readings, or until a save or the end. It takes no reading of its own.

A false alarm costs a restart, which under `mpirun` is an exit with 70. So a faint loss, as by a filter that the net input leaves out, counts only under sbx's launchers. And once any jump has proved the solver's own, the least is 0.1% again. So it is after three faint jumps that were unlike, since a solver's random drops never come again.
Simply lowering the floor was not built: each onset of a small imbalance would go back, and again at each threefold rise.

## What lost

| Option | Result |
| --- | --- |
| A prototype: like sizes to 0.1%, a fourth like jump counts too, and the limit becomes 8 times the jump | It closed the six scripts, and 11 of 12 random jobs ended right. But it kept four like flips, and had four new bugs. It saved only part of the watch, so a resume took an ignition for damage, and that false alarm then hid a flip. Its limit was absolute, so a swelling wave gave 70 for ever. And it replayed steps that were known not to be linear |
| Take the step again in the same process | A run at round-off may take no test step. Nor does it show a step that acts on a flag of its program's |
| Call `energy` on the restored state, in place of storing the last reading | A solver with no test steps may not have its work arrays yet. Not built |
| Blame the rank that has most of the jump's energy | It is still the rule in a first try, and for sums. A tester's stuck bit in a box's first plane had spread by the reading, so nobody was blamed, and the second try kept it: 570% off |
| Keep a jump on one rank at its third time, since the launcher has moved the rank by then | With no spare it had not: 82% off |
| Keep a fourth jump of another size only if several ranks have it | A random slip on one rank gave 70 for ever, where 0.7 finished |
| Every rank whose energy overflows blames its machine | An FFT spreads a NaN to all of them |
| Give each pass in one process the first pass's noise | I reset the dither and the coders, and the passes still parted in their second step, since the operators also round their constants anew in each. So there a fourth like jump that is not one value counts |
| Refuse a change that comes after as many steps of each start | The script with four flips has just that rhythm. Hence the parity |

## Costs

- A lossy run that meets no damage takes no more test steps.
- At round-off, a new run reads its energy in its first few silent steps, at each power of two, and when its sources fall silent. With a report, each save takes one more energy.
- In the steps of a jump, a retry takes one energy and one pass over the state in each step, and holds one more copy of the state.
- After a jump of the solver's own, each step reads the state once more, and one save comes early.
- Under `sbx node`, a solver's own jump on one rank costs two or three restarts where 0.7 took one, and may drain a sound machine for five minutes. So does each later one that is three times as large. An unstable solver took four starts to its NaN.
- A sound release that one bit could explain costs two more restarts, where no rank can be moved. A run at round-off starts with one more sum over the ranks.
- An exact pass after repeats takes the sums' test steps and memory.

## What is left

- Where no rank can be moved, a stuck bit of a mantissa, a sign, a work array or a value that is exactly 0 still passes for the solver's own. A solver that multiplies one value by about a power of two can pass for a stuck bit, and must then be resumed on other ranks.
- A stuck bit passes anywhere if it neither stands out among the step's changes nor shows in one rank's energy. Four such small flips in the very same step pass too.
- A sick machine that has made three faint flips may make more, unless it has been drained. A start that is killed in its probe's very step clears a stuck bit.
- A run's first step is not judged. Its second is only for a fourfold rise, since a scheme's first step may be of another kind.
- At round-off, a save that only `save_next` asks for has no report. If the run is killed right after it, the steps since the last reading stay unjudged.
- A solver whose own jump is in one value never gets past it, if its step differs in each try. Nor does it outside `sbx node` if its cell does, or the value to which it sets that. Those are the tries of a sick machine.
