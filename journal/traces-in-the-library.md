# Traces in the library

## The problem

Only sbx-wave kept the promise on traces, by [a formula from the wave equation](trace-audit.md). A
client of the library that followed the manual had a trace 174% off. And sbx-wave saved all its samples
in every checkpoint: with 4,000 receivers, 267 MB beside 0.8 MB of field.

## Who reads the receivers

| Option | Why, or why not |
| --- | --- |
| Nodes of protected arrays, which sbx reads itself | Linear by construction, but no pressure from three stresses and no interpolation |
| Shares from several ranks, summed like the energy | A norm then needs the summed samples, so every audit would move all of them |
| **A callback, and one owner for each receiver** | Chosen. Sums of squares add across restarts on other ranks. Linearity has to be tested, which takes no step: scale the arrays by -2, and then zero them one by one |

Zeroing one by one also shows which arrays the traces read, so a PML's memory that grows does not count.

## What noise does to a trace

The checks follow an error for 32 steps anyway. We first meant only to listen to it. Three things were missing.

1. **Too few samples.** One receiver hears about six independent values in that time, and one estimate in
   twenty would be four times too low. Pooling all receivers fails when they have different units. So the
   error is rotated past the receivers 16 times, with no step taken.
2. **Long waves are not built up yet.** Noise enters as a velocity, and a trace hears `1 / k^2` of it. The
   growth cannot be read from the traces, whose exponent would scatter by 0.5, or 30 times over 50,000 steps.
   The arrays have millions of samples. We carry their power law on. Ratios of successive differences would
   have told a plane from a cube more sharply, but one chance fluctuation then reads as free drift.
   On rods the power law is far too high, since it does not know that the rod ends.
3. **One mode among millions hides for thousands of steps.** The mean and the shortest wave at the stability limit
   grow as the time, with no energy. Each is kicked alone. Its trace gives the rate, and the second
   difference of its projection says how long it keeps moving. To save time we took the shortest wave's steps with
   exchanges that were off by a percent. That error braked the mode, and a run at the limit passed its audit with
   traces 12 times over. Rough steps now only decide whether exact ones are needed.

True trace error over the estimate, in the 200 runs `tests.accuracy.search any 0 200`:

| Estimate | Median | Worst |
| --- | --- | --- |
| The formula, on 400 other runs | 0.32 | 0.66 |
| Measured on the solver, old codec, 48 steps | 0.25 | 0.64 |
| The same with the new codec and edge modes back, 32 steps | 0.07 | 0.33, and one of 0.95 |

The 0.95 was a fault of the exchange, not of the estimate. The audit takes it that exchanges keep the sum
of a result, and the return leg by edge modes did not, so its noise set the mean drifting under a weak sponge.

## The noise of the step just taken

A solver recorded accelerations in a slow medium, and its traces ended 3.3e-3 off against a limit of 2e-3. The listener
heard only errors that had been in the state for 16 steps or more. But a force holds its own step's exchange noise at full
strength, and the slower the medium, the more of that noise the budget allows. Shaping makes it worse: it sends more noise
than is charged, because the next step cancels it in the state. A trace of the force gets no such cancelling.

So the listener also reads the traces right after a step with injected noise, as loud as shaping would make it. That term
goes with the error energy, and not with the exposure. Four steps show whether it matters, and 16 more measure it if so.

| On that solver, 64 x 32 x 32 and 1,500 steps | Second pass at | Bytes, against raw | Traces |
| --- | --- | --- | --- |
| Shaping kept, and its noise counted | 5.2e-6 | 1 / 22.4 | 1.7e-4 |
| **Shaping turned off where its noise outweighs the gathered error** | 3.0e-5 | 1 / 35.7 | 2.0e-4 |

We first took this term to be the whole fault there. With shaping off, the gathered error's term was 4.7 times as large, in
amplitude. The term stands alone in `force_traces_test`, whose springs are very soft: without it the traces end 0.52 off, and with it 6.8e-4.

The same solver showed that traces were sampled after the energy, which may use the force's array for its own work.
They are now sampled first. And noise gathers at the faces of the blocks, so every start that prices its noise anew, as on
other ranks, listens again. Keeping the higher level gave a third pass when a second was restarted, since that aims just under the limit. So did counting the new level
at half, as one receiver's draws differ by more than that. A new level now counts only where it passes the old one with its slack. The steps on the new ranks
then have no slack of their own, which is the price of this rule.

## The scatter of a measured level

A separate study found that the listener reads under half of the true level in 10 to 13% of draws. It put the safe slack at 6 to 9, or at 3 to 4
after 128 steps of listening. The slack was 2. In `tests.accuracy.search any 0 80`:

| Slack | Second passes | Bytes, as a share of one raw pass | Worst trace error, over its limit |
| --- | --- | --- | --- |
| 2, and no term for the step's own noise | 31 | 0.40 | 0.25 |
| 8, with that term | 39 | 0.45 | 0.21 |
| **8 for one trace, and `2 + 6 / n` for the sum of `n` independent ones** | 38 | 0.44 | 0.21 |

Bytes here are the passes over the ratio. None of these runs needed the higher slack, which is for the unlucky draw. A run
whose traces are loud pays nothing for it, while 96 more test steps would be paid by every run, so we did not try those.

A slack of 8 on the sum too was a mistake. `sbx-acoustic` on 32^3 nodes took a second pass that it had not needed before, and so did the
resumed store of 0.1. Receivers that lie apart are so many more samples of the noise. The 16 shifts measure how many: two draws
at `n` independent receivers have a squared cosine of `1 / n`, and at one place exactly 1. Four times the samples then give a slack of 3.5, as
the study found for four times the steps. We did not repeat the study for this rule. That run is now estimated at 0.66 to 0.73 of its limit, on 2 to 6 ranks.

## The forecast against the second pass

A forecast needs the model, so a library cannot have one. Two rules need none. Bytes are a share of one
raw pass, as the mean over those 200 runs, half of which end before the waves have arrived.

| Rule | Bytes | Second passes |
| --- | --- | --- |
| The release's forecast, and a second pass if that fails | 0.471 | 15 |
| **The whole budget, and a second pass**, with the same codec | 0.464 | 90 |

So the forecast's 250 lines bought nothing in bytes. Later, with the new codec:

| Steps | Runs | Second pass | Only what the traces bear so far |
| --- | --- | --- | --- |
| Under 100 | 72 | 0.79, with 61 second passes | 0.77 |
| To 300 | 30 | 0.63, with 22 | 0.73 |
| To 1,000 | 43 | 0.37, with 13 | 0.51 |
| To 5,000 | 55 | 0.29, with 3 | 0.44 |

`solve` takes the first. A client's own loop took the second for as long as it could be lossy. That needed
no second pass in any of the 200. Switching `solve` to it under 100 steps would gain a few percent on runs that
take a second, and was left out.

A failed first pass's traces may be mostly noise, which made them look as if they could bear it. The
estimate is now subtracted first, and no run took a third pass.

## Round-off and the mean

In NumPy, six forms of float32 leapfrog kicked the mean by 0.35 to 1.46 units of the round-off of `u` a step, for
two runs. After 50,000 steps that breaks the promise in a typical run of 21^3, and at three deviations up to 44^3.
No noise budget can help, so such a run is taken again exactly.

Our first version replayed good runs of sbx-wave up to 90^3, for two reasons. The solver takes the drift out every
128 steps, and six test steps did not meet that. And the ledger's round-off has a floor of 8 units, which is
several times the truth here. Holding the mean in every step would have cost six reductions a step. So the mean's
test steps now straddle a multiple of 128 and one of 100, and the measured round-off counts. For a solver that
corrects nothing, the estimate is four times the true variance, which moves the line from 44^3 to about 70^3.

## sbx-wave as a client

Bytes sent in whole runs with `compress = "always"`, at 8d8bf67 (the checks, and the release's codec) over the release's:
`marmousi_shot` 0.996, `uneven` 1.001, `rough` 1.005 and `low_contrast` 1.004. None took a second pass, and
the traces' estimate was 1 to 6% of the limit. The checks added 0.8 to 1.6 s to the start.

With 4,000 receivers on 48 x 48 x 44 nodes, 16,000 raw steps and a checkpoint every 1,000, once each on a busy host:

| | The last checkpoint writes | Whole run | Peak memory |
| --- | --- | --- | --- |
| The release | 238 MB | 19.1 s | 1,182 MB |
| Appended segments | 0.7 MB of state, and 15 MB of new samples | 12.0 s | 406 MB |

## The audit's measurements as built

The checks measure on the solver how much noise each receiver picks up:

| What | How |
| --- | --- |
| The error that has gathered in the state | It reads a test error for 32 steps, and again with that error moved to 16 other places |
| How that grows as long waves build up | From the arrays that the traces read, carried on as a power of the time |
| The noise of the step just taken, which a force or a derivative holds at full strength | From 4 test steps, or 20 where it matters |
| Modes that drift with no energy: the mean, and the shortest wave at the limit of stability | Each is excited alone, and followed for 6 steps |

These are small samples, so the audit takes the noise's power to be 8 times what was measured for one trace, and down to 2 times for the sum of many that lie far apart. It allows three standard
deviations on top.
