# Calling every step

## The problem

Release 0.2 tested a few sampled steps, and watched the energy in between. A pump that varied the speed for 100 of 800 steps fell
between the samples, while a source hid it from the watch. The run ended with code 0 outside its tolerance. So did a step with a
private clock, which the test steps had moved on. More samples only move the gap.

## Choices

**Local copies.** An exact step on a slow link takes as long as ten lossy ones, so a sweep with real exchanges is out. Any fixed map
will do to compare two steps, and a copy keeps the units right. What a rank sends is hashed too, since a copy drops values where a
rank sends more than it receives. [We had rejected this](checks-on-a-solver.md) since an iteration may never converge on copies. Now a
step gets four times its usual exchanges and 64 more as copies, and real ones after that. A solver that gives up sooner may still throw.

**Digests, not a reference.** The prototype compared each result with a typical one, which takes a copy of the state and a reduction
in each step. We hash the result, and reduce all hashes once. Steps with one hash are one step, source and all, so a constant source
costs nothing more. One step of each hash is taken again with its source drowned, and only what still differs gets real exchanges.
That last test decides, so a step that is not repeatable bit for bit costs time, and is not refused.

**The sweep comes first.** A clock's pulse that falls in an earlier test step is gone before the sweep can see it. So the only steps
before the sweep are each held to another, and a failure that does not repeat counts as a clock.

**A filter must be periodic.** The verdict needs steps that repeat. The test that a filter only takes energy stays, since an error
could otherwise rise and fall within one period.

**The time as an amplitude** passes every test of linearity, if it does nothing at the values that are tried. So each amplitude must
also change the result at its extreme. With 512 sources that is too dear for a short run, which tests the two at each end of the list.
The linearity is judged in the energy norm, since `sbx-wave` resets a mean that has no energy by way of an amplitude.

**After a failure** the launcher gives the same command on the same files, so the sweep's findings are reused.

## Wrong guesses

- A probe of 2^24 times the loudest source drowns it in float32, but not in double. A source of 1e100 made a steady step seem to vary.
- A sum of absolute values seemed enough to see a replay differ. A pulse raised one array by just what it lowered the other, and a clock
  passed. Sums now have random weights.
- Replays were compared array by array. Edge modes are added in their order of arrival, so the memory of a PML far from the source held only
  round-off, and differed by 20%. A right solver was refused. An array is now allowed the round-off of the loudest.

## What it costs

`Sweep.CallsEachStepOnceUnlessTheSolverNeverSeesItsNumber` holds a run of 1,000 steps with one wavelet to at most 1,100 more calls than
its `advance`. An exact run with a fingerprint is not swept, so a clock whose source is off in every tested step passes there.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The sweep

A `step(n)` may do anything at any `n`, so sbx calls every step once on a test state, or up to four times if a source
fires in it or it makes extra exchanges. Exchanges are replaced by local copies, so this costs only your own arithmetic and your own MPI calls.

- If one step treats the state differently from the others, the run is exact, and the message names that step.
- The first four steps may differ, as when a scheme starts up. They are exact.
- One filter that only removes energy may be applied at a fixed interval.
- A step that makes other exchanges when it is called again is refused, since it may have kept a local copy. So transpose a source's pattern before `solve` or `begin`, and not when it first fires.

The sweep is repeated at each start, except when sbx's launcher restarts the job after a failure. One that a stop or a failure has cut short
goes on from `.sbx-sweep` in the output folder, if that launcher restarts the job or the run has a fingerprint. So give
one if the sweep may outlast an allocation. If such a start gets to call the step more often than any start did in the sweep, it saves,
and takes a whole sweep between two real steps. That shows a step which counts its own calls.

`advance` needs no sweep. Its amplitudes must be finite, equal in number at every step, and the same on every rank. If one
is really the time or a coefficient, the solver is swept like a `step(n)`.
