# The ledger is held against real steps

Written by a model. The code is in `src/verify/{looks,residual}.cpp`, and the bugs in `bugs/errors-that-the-prices-left-out.md`.

## The fault

The ledger assumes that a lossy step is the exact step, plus what its noise does to a state at rest. Nothing tested that on the real state. And the
prices came from rough steps, which round all that a step sends.

## The look

On a copy of the real state `S`, it takes `R = step(S + P, noise) - step(S) - silent step(P, noise)`. `P` is `0.7 sqrt(eps) S`, so that the two steps
round differently. Both noisy steps get the same test noise, as loud as shaped noise is. Priced noise cancels. What remains is round-off, the bias of a
route, and noise times a medium, an index or a source.

If `R` is over its charge, more draws tell the parts apart. What stays with no noise is round-off. What two draws share repeats, and is booked in norm.
The rest is a surcharge on the noise. Each is booked as a factor on all steps since the last look. An overdraft starts the run over exactly.

Looks come after 8, 64, 512 and so on steps of each order of uses, at the loudest step, and at the end or an audit. Each source fires at its loudest amplitude since the last look.

## The proof of the prices

One shaped error and the two that cancel it go through three exact steps. If that costs over 1.1 times its price, all is priced again with no rough
step, and scaled up if it is still over.

## What differs from the prototype

| The prototype | Now | Why |
| --- | --- | --- |
| Looked right after the step | At the start of the next `step`, or in `audit` | A held loop may read the step's work arrays in between |
| Asked for each step's amplitudes as it went, and again after a restart | Asks at the look, for the stretch's spans of steps | One path, and nothing to restore |
| Kept "never rough" in the exchanger | In the record | A restart and its verdict keep it |
| Stopped looking once the run had turned exact | Looks at what is open, if this start has prices | The steps before were lossy |
| Did not share the kick after `faded` | Shots of one model share it, as they do the twin | Cost |

Tried in the prototype, and dropped there: booking `R` as an amount, or keeping a factor past the next look, turned sound runs exact. Bias and
surcharge carry forward only once the energy has lasted, but round-off always does, or the stiff block fails. A full twin in place of `faded` rejected a sound CPML.

## What it does not see

- A bias under float32's round-off.
- A burst of a `step(n)` that is neither its loudest nor at a look, if the step multiplies noise by it in another way than the loudest does.
- A `step(n)` is still priced in step 37, so under the preload library one whose source fires there can lose its compression.

## Cost

A look takes 3 steps with exact exchanges, and up to 14 if it finds something. A run of 50,000 steps has about 7. It parks two copies of the state,
rarely three, as pricing does. The proof takes 3 exact steps at each pricing.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Looks at real steps

The sensitivities are measured on a state at rest. They miss noise that the real state multiplies, as when an exchange also carries
indices or the medium, and round-off that is large only where the field is. So sbx takes real steps again on a copy of the state, with and
without noise, and charges what is left over to all steps since the last look. If that breaks the budget, the run starts over exactly, and says which step it was.

It looks after 8, 64, 512 and so on steps of each order of uses, at the loudest source, and at the end. A look takes 3 test steps, or up to 14 if it finds something.

### Steps with extra exchanges

sbx knows a use by its plan and its place in the step. If some steps use a plan once more, the later uses carry other data,
and their noise may do far more harm. sbx measures that after the step, and charges it. If it breaks the budget, the run
starts over exactly. Otherwise every later step sends more bits. After more than eight different orders of uses, the rest of
the run is exact.
