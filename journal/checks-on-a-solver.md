# The checks on a solver

## The problem

More than twenty small clients ended with code 0 and up to 1,500 times outside the tolerance. The ledger is right for a
step that is affine, steady and gives errors no energy, and the release took that on trust. Its twins (journal/calibration.md)
saw only growth within 64 steps, and took three copies of the state.

## Choices

**Sketches, not copies.** A state is compared through 32 signed sums an array, picked by a hash of the node. They are
linear, the same on any ranks, and give a norm to an eighth. That is enough to tell round-off from 100 times round-off,
and it makes the store's identity the same object as the linearity test. The real state waits in the store.

**One relation for three questions.** An exact step takes as long as ten compressed ones, and linearity needs exact steps.
So four steps differ in size, step number and probe all at once, and must add up. Only a failure is taken apart.

**Drown the sources instead of subtracting them.** Probes are 2^24 times the loudest source sampled, and are scaled back
by a power of two for `energy`. Then no step needs a stored `step(0)`. A run that starts from a state and has no source
gets only 16 times that state, since some solvers stop themselves on large values. A state that is not at rest is first
scaled by an eighth either way, so that a nonlinear solver never sees a zero density.

**Not built then: steps with no exchange** (now [the sweep](sweep.md), which also replaces the samples below). Linearity, steadiness and hidden state could be tested with any fixed map in place
of the exchange, at the cost of the physics alone. An iterative solver would not converge on it, and might never return.

**The older loop samples only steps that surely exist.** Calling `step(Options::steps - 1)` would find a ramp in the time
step, but it reads past a shorter wavelet. So without `last_step` the energy is watched instead. A change that it cannot
explain makes the run exact, though a second source looks the same. A late ramp in a box that absorbs is missed: that is
the one assumption. We looked for a gauge that needs no callback, and each needed the step's adjoint.

**The units of a loop's reports** are measured by foretelling one report. From rest there is none to foretell, and a
source may fire after the 64 steps that can be called. Estimating the energy from the arrays' norms is good only to a
factor of five. So the state gets a marker of 1e-17 (1e-120 in double) for one step, whose result is then subtracted.

**A restart is charged its whole allowance.** The codec's own figure rests on the client's weights, each of which may be
wrong by its own factor.

**The guard's model is gone** (last in 8d8bf67). It told wrong sensitivities from right ones by the jitter of the energy,
with five fitted factors. Shaped noise tripped it by a factor of 180 on a right run, and so did a field 150 dB down. With
sensitivities measured, `net_input` only has to show a changed step, and the bound `2 sqrt(E e) + e` does that.

**Not taken: spending what silent tiles leave.** Edge modes charge only 45 to 75% of their allowance, and scaling up would
save some 15% of their bytes. But a sensitivity is a mean over the grid. A field that sits in fast rock is safe only
because no step is ever allowed more than its even share.

## What went wrong

| Finding | Cause | Fix |
| --- | --- | --- |
| A 1% ripple in c^2 passed for a filter, and the run ended 223 times over | On a white probe, a lower c^2 takes energy at first order | The step beside it must be typical, and four states in turn must all lose |
| A background of 300 was called nonlinear | The velocity's round-off comes from the size of `u` | Each array's round-off is held against the largest, in the probe's units |
| Draws scattered by 52% | Priced alone, the out leg took the exact route back, and cost 2.6 times more | A route is lossy if either leg is; the sum of the uses counts as a draw only if it agrees |
| A subnormal field ended 0.21 off with nothing charged | The lossy route rounds otherwise, even when its blocks go exactly | Round-off has an absolute floor, and counts from the first lossy step |
| The balance failed at step 3 of a right run | We blamed the few modes of a young source, and widened the bound. It was a second pass, which had inherited the first's imbalance | The watch starts afresh |
| Weights of 1 for stress and velocity alike ended 56 times over after a restart | The test's error in the velocity was the whole field, which hid the unit | It is lowered until it is as faint as a real one |
| A thermostat passed for linear, and ended 3.5 times over | Sizes evenly spread over 2^34 stepped over those at which it shows | Two of the four sizes follow the run's own |
| A ripple just after a restart went unseen | The watch was waiting for the sources to end again, and later tested only the last step | `solve` watches at once, and tests every seventh step since the energy was level |
| A background of 100 halted the older loop | Step 2 was lossy before round-off had been measured | It is measured first, also on a resume |
| RK2's shortest waves grew by 4e-4 a step, and a run ended 43 times over | On a small grid the followed error's own travel noise hid that | That noise is set from the run's length and the spread |
| A store changed a run's bits | Only runs with a store tested a checkpoint | All do |
| A clock in the solver fired the source early | Its test steps ran the clock on | A state of rest is repeated after each stage, and `solve` repeats the first real sound |

A nonlinear solver gets no state of rest, so `solve` repeats its real step now and then. The older loop first steps a
state at rest until its source fires. A clock is still open there if the run starts from a state and its source is late.

Also open: growth in a few modes that the others' losses hide. The search found it once in some 4,000 clients (seed 5019, 1.03
times over after 482 steps), and a longer run would be further off. Only following an error for much of the run would show
it, as a twin does at twice the cost.

The same search found buffers that swapped unseen, since a filter every fifth step broke their exact beat. The watch now
asks only that an array with energy in it keeps resting for a step or two. Asking that of any array refused a peak tracker.

## Cost

`sbx-wave` on 128^3, four machines of the rig at 25 MB/s, where a raw step takes 126 ms and a compressed one 11 ms:

| Part | First version, ms |
| --- | --- |
| Four exact steps for linearity | 450 |
| The energy before and after a step, exactly | 340 |
| The traces' shortest wave, exactly | 550 |
| Sensitivities and shaping, two bands for each of two uses, at 1% | 550 |
| Following an error for 32 steps, at 1.3 bits a value | 330 |
| Zero states, sketches and the rest | 450 |

The second and third now go at 1% where that decides the matter. The whole took 245 compressed steps at first, and 182 at the
end, on a loaded host. The aim was 120: the four exact steps and the following alone are 70.

## Shaping

Three energies give the harm's autocorrelation: those of an error `f`, of `(A - 1) f` and of `(A - 1)^2 f`. Differences keep
their digits under exchanges at 1%, where the lags themselves would not. They fix the harm only in an energy that the step
conserves, so in any other the shaped error's energy is taken too. Bands partition the shells, so every band's harm is
measured on the very noise that it gets. Interpolating between a few shells would have needed a test of its own.

Bits a value on 96 x 48 x 48, 1,000 steps of a budget of 50,000, two ranks, with memory to spare:

| | No shaping | 1 band | 2 | 4 | Every shell |
| --- | --- | --- | --- | --- | --- |
| Transposes, low contrast | 3.69 | 3.34 | 3.21 | 3.15 | 2.99 |
| Transposes, rough | 2.56 | 2.57 | 2.49 | 2.51 | 2.44 |
| Edges, low contrast | 5.65 | 5.11 | 5.04 | 4.93 | 4.90 |
| Edges, rough | 3.49 | 3.45 | 3.38 | 3.41 | 3.41 |
| FFT, low contrast (one group) | 2.47 | 2.41 | | | |
| Test steps, transposes | 68 | 72 | 78 | 90 | 144 |

We expected over a bit from a harm of 0.11. The elastic solver, 300 steps on 64^3 with little memory, gained nothing at all
(8.43 against 8.45), for twice the checks' time. So the bands follow the run's length for each use, and a long run measures
finer ones at step 4,096. For that solver memory is the lever: twice the state for histories sends 8.75 bits in 1.37 times
raw's memory, and once the state 9.66 in 1.18 (112^3, 16 ranks).

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### What stays your word

sbx tests what it can, and refuses a program that fails. It cannot be sure to see a breach of these.

1. Your energy is positive and is the whole energy, and the losses that you report are not negative.
2. The step keeps no clock or counter of its own. sbx usually notices one by a rise in the energy, and refuses the solver.
   It does not see a hidden source between two readings of an energy that is not conserved, nor after its own launcher has
   restarted the job, and under that launcher it may take a sudden one for [damaged memory](../docs/accuracy.md#damaged-memory). It may miss one if a sweep was cut short.
3. You have [declared](../docs/inputs.md) all that the step reads and a body could change. Nothing else, such as an input file, is edited between steps.
   If such an edit lasts to a save or to the end of a lossy run, the run stops with `run_again`, and the same command repeats it exactly. After an edit,
   resuming needs a fingerprint. An edit that is undone before a save is not seen.
4. A [body](../docs/loops.md) reads nothing undeclared that differs between two starts, and sums only into protected memory. What it does depends only on
   `steps_done` and protected memory, and not on a counter that a restart resets.
5. `end_here` comes after a whole body, and never from a handler, a `finally` or a destructor.
6. `end_step` comes after all of its step's changes to protected memory. sbx sees a breach only if the last step has one.
7. What you declare is true:

   | Declaration | It says that |
   | --- | --- |
   | [`is_note`](../docs/bytes.md) | No step or result depends on those bytes |
   | [`per_rank`](../docs/bytes.md#other-ranks-or-boxes) | Those bytes are one value for all ranks, or shares with no tie to a box |
   | [`in_space`](../docs/inputs.md) | The field's values lie over its box, and are no spectrum |
   | Independent teams | Runs with no rank in common exchange nothing while they step |
   | A fingerprint | What sbx cannot compare, such as a rebuilt program, still solves the same problem |
   | [`validated`](../docs/accuracy.md#the-verdict) | The scheme is stable, and the same at every step |

The promise also takes it that the machines compute rightly. sbx catches [much of the damage](../docs/accuracy.md#damaged-memory) if they don't, but not all.

### The checks

sbx puts the real state aside and runs the solver on test states. The event `checked` says what it found, and checkpoints
keep the findings. Copies of test states wait in the memory that compression will use later (`memory_bytes`), and beyond that in the store.

| What must hold | The test | If it fails |
| --- | --- | --- |
| The protected arrays are the whole state | The same input gives the same result, also after far larger inputs | Refused |
| The store belongs to this problem | See resuming | Refused |
| The step is linear, apart from sources | Results for random states add up, over a wide range of sizes | Exact |
| Every step is the same | The sweep; for `advance`, a test that its amplitudes only add to the state | Exact |
| The energy is a sum of squares | It is 0 at rest, and scales as a square | Exact |
| The energy counts the error | Arrays that it leaves out hold under a quarter of what one step's noise does | Exact |
| Errors gain no energy | Exchange noise and a checkpoint's error are followed for 8 to 256 steps | Exact, or only the checkpoints are |

sbx also measures the units of `report` and of a field's weights, the round-off, and the *sensitivity* of each use of a
plan: how much error its noise causes. A use that the checks did not see is exact. So is one that carries only
the pattern of a source of an `advance`. The sensitivities are proved once by an exact energy, and measured again if they fall short.

### When the checks run

Under `compress = "auto"`, the tests on noise wait until compression would save more time than they and the verdict are likely to take.
On a fast link they never run: the run is exact, its checkpoints are lossless, and it needs no verdict. If the link slows down, they
run between two steps. For small checkpoints on a fast link, use `compress = "always"`.

Two kinds of solver are checked at the start, and can be lossy on any link. One has a store but no plan. The other uses
[`sbx::Derivatives`](../docs/derivatives.md#methods) with an axis that goes by `edges`, which `transposes` chooses on bricks and flat grids.

| Run | Test steps |
| --- | --- |
| Exact, with no store | None |
| Exact, with a store | About 20 to 35, which a restart needs, and 6 for each array at the first start. Also four at each save unless it has a fingerprint, and the sweep of a `step(n)` |
| Lossy | 50 to 450, 6 for each array at the first start, three local ones and at most one more at each save, the sweep of a `step(n)`, the looks, the audit and the verdict. On a slow link the checks take as long as 100 to 300 lossy steps |

Arrays with no energy, such as a PML's memory or an image, cost a start with a store some 10 to 80 more steps. An image that a `step(n)` sums costs two more sweeps, and another three if it has a bound of its own.
A later start, a save and the end of a lossy run take the 6 steps for each array again if one step's bits differ from those of the
first start, as after a rebuild.
