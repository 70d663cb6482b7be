# Searching for wrong answers

## The problem

[The verdict](verdict.md) was designed on prototypes with white, steady noise. The product has a codec, shaped noise, prices with
margins, restarts and a sweep. The old search drew one solver, a membrane, and judged only its last state. It had never drawn a solver
near instability, where all the late failures were.

## The search

`stability_search_test` draws five 2D schemes on two ranks: leapfrog, staggered acoustic, staggered elastic, Runge-Kutta and Heun.

| Drawn | Range |
| --- | --- |
| Media | Closed, sponge with or without `net_input`, CPML, attenuation, a water layer, an orthotropic solid |
| Instability | Gain in a few fast cells, too little hyperviscosity, anisotropic CPML, outflow, one lane that amplifies |
| Steps | `advance` or `step(n)`; a pump in 1 to 60 steps; other data through the plans before or after some steps |
| Sources | A shot or a hum, and in a quarter of the runs a second one up to 1e5 times louder |
| Loops | `solve`, or a held loop that uses the plans between steps |
| Restarts | An early last step, a requested stop, or a crash in any call of the step, in the checks and the verdict too |

The state and the energy are compared with a serial run that has no sbx in it, at 100 steps along the way, against the highest energy
by then. A stable leapfrog or staggered scheme must also be lossy in one pass. `search_test` keeps the membrane and its user's
mistakes. It has its float floor of 3e-4 and its clocks back, and is judged at every sixteenth step.

Before the sweep existed, 9 of 2,000 seeds ended outside their tolerance, all of them pumps. With the sweep and the changes below,
none of 2,000 did, and the worst error was 0.84 of the tolerance. Of the 489 stable leapfrog and staggered clients, one took a needless second pass.
The membrane's search found a right client refused in five seeds, because a peak that it kept was compared at two sizes of probe. After
that was mended we ran about 1,000 seeds, and one failed, as the last section says.

## What was wrong, and what changed

**A flow that amplifies waves on their way out passed the twin,** and ended 4.5 times over. An independent solver found it. The error
was in one lane and a narrow band, so a few modes carried it. One kick can nearly miss those, and the run's error in them comes in
bursts: the run had 20 times the energy that the twin's mean allowed. The twin's curve shows the difference, since it fell 50-fold and then rose
again. Now whatever exceeds twice its lowest level counts 64 times. That first sent three stable runs with CPML, of some 950, to a second pass, because their errors rise as the square of their age. So the lowest level is raised at that pace. We rejected two other rules without trying them. Several twins
would multiply the dearest tier. A margin on every rise would refuse a shear flow, whose many modes rise gently and predictably.

**The same flow passed as faded,** 1.66 times over. We had added such lanes to the search, and one of 196 did it. The exact field had
1.2 `U` left and the error 2.6 `U`, but their sum had under `U`. In many modes energies add. In a few they can cancel, or dip between bursts. A margin of 64
on both `faded` and `coda` would send a CPML to the twin, since it leaves about 1e-6 of the peak behind. So a run under `U / 64` counts at
once, and one under `U / 4` after `T / 8` steps with no rebound. Two CPML rows of the manual's table went from 0 steps to 146.

**A late, loud source hid an early error.** We found this by reading the rule, since `U` came from the last peak while the promise is against the peak
so far. A leapfrog with gain, and a shot 1e5 times louder at 88% of the run, ended 1.8 times over. The window is narrow: 800
random seeds did not hit it, so it has a test of its own. The run now notes each fourfold rise of its peak. An error that passed the limit before such a rise
had grown by e^8 or more since the rises before it, and would have gone on at that rate. The limit is lowered to what that error would hold at the end.

**The balance had a bias of its own.** A periodic `sbx-wave` of 1.2 million cells took 23 to 76 steps to balance, where 5 were expected. Its residuals
had a mean of -4e-10 a step, which a run of 50,000 steps, with its limit of 2e-11, could never have passed. We first blamed the FFT's rounded constants, and began to design a
bilinear test. The cause was the factors 1.13 and 0.83 that rescale the state. With two digits, one product in a hundred is a tie in float, and those round
one way. The factors are now irrational, and only the first four samples are rescaled. The limit also grows with the budget that is left. It now takes 5 steps.

**A water layer could not balance.** A white probe makes the two normal stresses differ in the water, which is a constant force. No real error does that.
The run's own kinds of error now get a second try. `bench/elastic --water` went from a twin of 460 steps to 7.

**The twin refused gentle rises.** Two stable leapfrog runs with CPML, of 2,000 seeds, were taken again, and so was a shear flow at half its tolerance. The test on the last
rise is there for a mode that one kick nearly missed, and such a mode's rise quickens by 2.7 in each eighth of the run. So only a rise beyond 1.25 times the one before counts, and the mean
may use half of the budget that is left. That let slow growth of round-off through, so the twin's round-off got a margin.

**A coda ran on when it could not end.** Its forecast allowed `2 T` at every age, against a cap of `T`. It now looks at the steps that are left, which saved 465 of 2,284 steps in a weak sponge.

## Wrong guesses

- We labelled an elastic water layer with CPML as stable, and sbx refused nine of them. With no sbx, its energy grows by 1e32 in 2,048 steps.
- Our first lanes ran through the source. They amplified the signal as much as the noise, so their errors were under 1% of the tolerance, and they tested nothing.

## What is left

- Seed 367 of `search_test` ends with 0 and a wrong answer. Its step keeps a private clock, and its first start ends at step 17, before its source is due.
  The test steps advance that clock without reaching the source, and the real steps then hear it. A replay at the end would catch this seed,
  but not a pulse that had passed by then, so we did not add one.
- Seed 1601 of `stability_search_test`, a leapfrog with CPML that is restarted three times, fails its verdict and is taken again exactly. We have not found out which rule refuses it.
- Every rule on a few modes is a matter of odds. An amplifier in a box whose other noise never fades makes no rebound that stands out, and we have not drawn one. Nor has
  the search drawn traces, three dimensions, or a restart on other ranks.

For the later runs of these searches, and for seed 1601, see [the leads on accuracy](leads-on-accuracy.md).

## Again, after the speed work

All of these ran on 1430141, after the FFT, the codec and the checks had changed.

| Search | Runs | Outside the tolerance | Other failures |
| --- | --- | --- | --- |
| `stability_search_test` | 2,000 | None. The worst was 0.92 | Seed 1601 still takes a needless second pass |
| `search_test` | 2,000 | None. Seed 367 is now refused | Seed 1016, a stable solver on 540 nodes, fails its verdict and is taken again |
| `tests.accuracy.search any`, from seed 9000, with traces | 80 | None. The worst state was 0.84, and the worst traces 0.26 | |
| The combinations of [the eleven solvers](ten-solvers.md) | 145 | One, at 1.37: a medium that `after_step` changes and puts back, which stays the client's word | One unstable solver ends with 70 on NaN. The rest held or were refused. The Born pair, which held before, is now refused, since its source is in no `sources` |

Real runs of 50,000 float32 steps on 40 x 32 x 36 nodes, in a medium within 0.5%, with two restarts from lossy checkpoints:

| `laplacian` | State error | Traces | Fewer bytes | Steps of the balance |
| --- | --- | --- | --- | --- |
| `"fft"` | 7.9e-4 | 2.2e-4 | 9.3x | 917 |
| `"transposes"` | 7.5e-4 | 2.4e-4 | 8.3x | 661 |
| `"edges"` | 7.8e-4 | 2.3e-4 | 9.2x | 661 |

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### How the promise is tested

`ctest -R accuracy` holds `sbx-wave` to the promise in some 50 hard cases, such as a step at 99.9% of the stable one, or
amplitudes from subnormal to 1e140. `ctest -R search_test` draws random clients with mistakes mixed in, solvers near
instability, and shots with traces that resume on other ranks or after an edit. None of the sound ones may go back for a jump of the energy. Set `SBX_SEARCH="FIRST COUNT"` to try more seeds.
