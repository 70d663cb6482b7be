# Rounding the checkpoints of real models

## The problem

A model that tried 0.6 as a new user ported a visco-elastic solver with a C-PML, vacuum and a sea. It is now `examples/elastic`. Its checkpoints shrank 1.3 times.

- A field with no weights was lossless, and good weights take a page of elasticity.
- One weight of 0 made a whole field lossless. With invented weights there, the user got 1.8 times and a second pass.
- Half of its values are memories with no energy, which nothing could round.

The second rule had a good reason. A stress in a vacuum has no energy, nor has a shear or an unequal pair of normal stresses in water. No step removes it, so it is a force for ever, and the error's energy grows as the square of the time.
At 50,000 steps, a region with 1e-4 of the nodes would multiply it by about 1e4, and the 32 steps of the checks would show nothing. **So a test of growth cannot be what finds such values.** They must be found node by node.

## Which values must stay exact

| Option | Outcome |
| --- | --- |
| Let the codec keep each 0, and each pair of equal values, of the real state | Not built. It needs no test, but a Gaussian's tail of 1e-20 in the vacuum would get a whole step of error. And the textbook's stresses differ in water by round-off |
| Follow each real save's own error through test steps | Not built. It is 32 steps and a copy of the state in each save, and still blind to a small region |
| Find them in a step's noise on a state at rest | Not built. A solver by finite differences has no such noise |
| Probe one array, and keep what another gets | Not built. If the probed one is a normal stress, its partners look unequal |
| **Probe half of the nodes, and keep what the other half gets** | Chosen |

What a node gets from other nodes has passed through its own moduli, so it has no shear in water, whichever arrays were probed. Two more steps fill the grid. A value that is then under 2e-6 of its array's largest, or that near to another array's, is *pinned*, and a stream keeps it bit for bit.
The pins come from the probe and not from the real state, so a save's error always lies where the tested one did. They are a bit for each value, and each start finds them again in three rough steps.

The first form left the exchanges' noise out of those steps. It pinned 30% of some PML memories, which are 0 in water in an exact run but hold noise in a lossy one. They took 14 bits a value where the others took 8. Now the priced noise goes in.

Where some arrays are equal over a whole region, as the normal stresses and their memories are in a sea, exact values cost 27 bits three times. So each of their streams holds the first array's values there, rounded, and its own exact difference, which is 0 or round-off. All get one error, which is a pressure.
That repeats the rounded part in each stream, but any reader still decodes one array alone. Three equal errors have at most three times the sum of their own energies, so they get a third of the variance.

A constraint on three arrays, or a fixed ratio of two, is not found. If it covers much of the grid, the followed error grows, and the fields stay lossless (`AnErrorThatPushesForEverIsNeverMade`). If it covers a few nodes, only the verdict can show it, as with weights that a user gives.

## What an error costs

**An array with energy** needs no new step. The checks already take the energy of even noise in each array, which is its mean weight. The codec's step is then the same at every node, and a restart is charged all that it was allowed, so the mean is the right weight however the true ones vary.

**A memory** takes one step. Its free values are set to plus or minus one size. The energy after the step is the first gift to the state, and each node's own value shows the share b that it keeps. All gifts together are at most 1 / (1 - b) times the first, with the run's length as a cap. The cost is twice the first gift's energy times the mean square of that.

| Option | Outcome |
| --- | --- |
| Round a memory to the same share of its size in the probe | Not built. By estimate it gives a relaxation 4.6 bits too many |
| Follow each kind of memory for 32 steps | Not built. It is blind to a relaxation of 500 steps, which the tests have |
| One step for all memories | Not built. They feed each other by far more than 1 - b |
| **One step for each** | Chosen: 24 steps in the example. The record keeps the costs |

A memory gets a quarter of the error that a value with energy does. That costs it a bit, and keeps its late gifts from raising the followed error, for which the exchanges' prices pay too. The rise was 1.03 and 1.07 in the tests' solvers.
An array that gives nothing, such as a peak, may be the user's result, and stays lossless.

Weights that the user gives may have any unit. One round trip of those fields alone measures it, and the measured costs are divided by it.

## The default

`Norm::automatic` is the default, but under 524,288 values a state stays lossless. Its save takes the time of the syncs, and the test steps would be a loss.
To the checks such a field is still a lossless one until a save is priced, and the request's text calls it that. So constants are found as before, and stores of 0.6 resume. They stay lossless until they are priced again.

## Figures

These are the tests' solvers, which take finite differences, so all their error is the restarts'. Each runs beside an unbroken exact copy. The ratio is that of the last save, with the plane full of waves.

| Solver | Restarts | Worst error | Estimate | Worst jump of the energy | Ratio |
| --- | --- | --- | --- | --- | --- |
| Elastic: sea, vacuum, pond, PML, two relaxations | 1 | 1.2e-5 | 2.8e-5 | 1.6e-7 | 5.35 |
| The same on 64 x 64, with weights for the velocities | 30 | 4.6e-5 | 3.4e-4 | 6.3e-7 | 2.64 |
| Radio waves in `double`, with a lossless peak | 1 | 3.3e-5 | 1e-4 | 3.9e-7 | 4.88 |
| Sound with a split pressure | 1 | 0 | 0 | 0 | 1.18, lossless |

The ledger gives a late one of 30 restarts a twentieth of the first one's error, which is over 4 bits a value. Before the ties, the first row had an estimate of 1.1e-4 and a ratio of 5.75. I did not find why its allowance fell.

These are `examples/elastic` on 128 x 80 x 64, with `compress=always validated=1`, one run each. Its lossless result shrinks 1.3 times.

| Run | Step 200 | 400 | 600 | 800 |
| --- | --- | --- | --- | --- |
| `sea=6`, with the water's stresses exact | 6.1 | 3.92 | 3.93 | 3.49 |
| `sea=6`, with ties | 7.3 | 4.31 | 4.24 | **3.76** |
| `method=fft` | 8.2 | 4.53 | 4.79 | 4.31 |
| `edge=sponge`, before streams left out the box of pins | 8.3 | 4.30 | 4.50 | 4.08 |

**What limits them is the budget.** The forecast of fading expects the field to fall by 60 dB, so these saves may add only 1.3e-6 to 6e-6 of the field's norm. That is 18 to 20 bits under it, and near round-off. One save of the sponge's run came when the decline was trusted, was allowed 8.8e-5, and shrank 8.3 times.
The cap on a restart does not count that its error will fade with the field. That is the next gain.
On 64 x 48 x 48, where the same rule held, the sponge's and the FFT's saves shrank only 3.1 times. That was before the ties, the noise in the pins' steps and the cropped box.

With `sea=6` on 48 x 40 x 48, 30 kills in the first 130 of 640 steps left the traces 1.9e-4 off together, and 7e-4 at worst, with a twin and no second pass. Those saves shrank 9.3 to 3.7 times, and each resume took 30 test steps.

## Wrong guesses

- **The twin failed for a solver with water, and I blamed my memories, and then its PML.** The error rose as the square of the time even with only the velocities rounded, and a NumPy copy of the solver was stable. The cause was the twin's round-off. With no noise in the exchanges it began from a white probe, which has shear in water. It now begins from the state that finds the pins.
- **The reported ratio was 1.7 when the saves had 4.** A save in a verdict or an audit also holds a lossless test state, and was the last one that had rounded anything. The figure now leaves those out.
- A save that `save_next` asks for is lossless, since the energy of that step is not known. The first test measured nothing for that.

## Not done

- Ties are shared only if they fill a third of the box around them on a rank. A sea beside a distant pond stays exact.
- With no `SBX_STORE`, the example's inversion frees a trial's stores by removing its folder. No call frees a finished run in `SBX_STORE` while its job goes on.
- A slow relaxation whose error shows as a steady rise makes all the fields lossless, though its cost has allowed for that.
- `compress = round_off` takes no test steps, so it rounds none of these fields.
- A receiver on a weak spring may still cost a resume a second pass, if its drift has not shown after 32 steps.

## An error that drifts under a receiver

A receiver read one part of a split pressure, and one restart cost a second pass: 2,148 steps for 835 with lossless saves. We had taken that error to stand still, as a velocity in a sea does, and so to be hard to tell apart.
The audit's readings showed otherwise: its squares grew as the age to the power 2.75, to half of the limit with no margin at all. A flow with no divergence raises one part and lowers the other for ever.

So the listener now tells a drift from the 32 steps that it hears anyway. If the square of the late samples' mean is over twice the early samples' squares, summed over the receivers, the measured fields stay lossless.
A drift gives 4 there, what stands still 1, and waves about 0. It takes no step. A few more bits would not have done, since the second passes were aimed 1,000 times lower.
