# A verdict from the real state

## The problem

The checks follow an error for 32 to 256 steps. Heun's method with hyperviscosity damps most waves and slowly amplifies a band of
them, so the followed error fell while the real one ended 19 times over the tolerance. The watch on the energy saw nothing, since
an error of 19e-3 changes the energy by 4e-4.

## Rules that were tried before this one

These are from prototypes, on 368 random solvers near instability, of which 154 ended over the tolerance.

| Rule | Result |
| --- | --- |
| Conservation on random states alone | Unsound in float32. An inclusion with gain passed, and ended 26 times over |
| Watching the energy | A pump that ended 5.5 times over moved it by 3e-5 |
| Watching the frequencies that the signal leaves empty | It misses modes at the signal's own frequency, by up to 62 times |
| A twin that gets the run's noise in every step | It misses 25% at the worst rate of growth |
| One kick, followed for `1.25 T` | It misses 0.7%, but more than doubles every run |
| **Four tiers, cheapest first** | 154 of 154, and most runs pay a few steps |

[search-for-wrong-answers.md](search-for-wrong-answers.md) has the same search on the product, and the rules below that it tightened.

## What the product does otherwise than the prototype

**The balance is a measurement with an uncertainty.** The prototype took one residual. In float32 that has a scatter of about
`1e-7 / sqrt(nodes)` of the energy, against a limit of `1e-6 / T`, so on a small grid it passes or fails by chance. We take steps
until the mean and twice its standard error fit under the limit, and give up once that would need over `T / 4` of them.

**The state changes its size between those steps.** An energy that is summed in float32 moves in steps of 6e-8, so two readings
are often equal and the residual is exactly 0. That would hide growth of 3,000 times the limit at 50,000 steps. Scaling the state
by 1.13 or 0.83 turns the coarseness into scatter, which the test then sees. Such a solver needs a long balance, or a twin.
Four such residuals can be small by chance, though: after a change to the codec, the test of this passed a balance in 36 steps, where it asks for 48.
So if a rank's energy is a `float`, the balance now also allows for one whole rounding step that it could not have seen.

**Its samples grow longer.** A real run of 50,000 steps by FFT on 64 x 64 x 32 nodes took a twin of 65,099 steps. Its residuals had
a scatter of 1.4e-9 of the energy against a limit of 2e-11, which would need 44,000 independent samples. We first suspected a drift
in the new transforms, but the mean of 2,048 was 5e-12, a sixth of its supposed standard error. Most of the scatter is in reading the
energy, and cancels between one residual and the next. So after 16 samples that do not decide, each sample takes 8 times as many
steps. That run now balances in 1,125 steps, and the same by transposes in 132.

**A reported gain counts for nothing.** With the sources drowned, only losses are taken from `net_input`.

**Why `U / T` is the right limit.** Let a share `f` of the noise grow by `e^(gT)`. The probe's drift of at most 1e-3 gives
`f g T <= 1e-3`, so the excess `f e^(gT) / (gT)` reaches a tenth of the budget only at `gT = 9`. A mode that grows so fast, and holds
a ninth of `U`, gains `U / T` in a step.

**The coda keeps its noise.** Without noise, an error that grows on its way and then leaves the box would be gone by the end. With
it, the argument of the first tier holds at the coda's end too. The steps are also as fast as the run's own.

**The coda stops by a forecast, not by halving.** It goes on while its present rate would reach `U` within `2 T` steps, which is about what a
twin costs, since a twin's white state needs more bits.

It was first cut off at `T` steps. The fault campaign then found a damped string whose coda needed just over `T`, and which
paid for a twin as well. So a coda may now take as many steps as that twin would.

**The twin is held to the ledger.** The prototype allowed any level up to twice the first. But the run's error is the booked one
times the twin's mean level, so we hold that mean to the price plus the slack of 5%. The rise at the end is taken between two
window means, not from a minimum, so that a wobbling energy does not fail by chance.

## Surviving a kill

A twin takes longer than the run. On a machine that fails more often than that, or under a wall-time limit, a verdict that began
again at each start would never end.

| Option | Why not, or why |
| --- | --- |
| Let the protected arrays hold the twin, and keep the result aside | The newest checkpoint would export as noise |
| `keep` the twin's arrays | They would restore on any rank count, but stay in the store for good |
| **An item of bytes beside the real state** | It is empty outside a verdict. It serves only the same boxes, and on others the verdict begins again |

A save then costs a second copy of the state in memory while it lasts. A requested stop loses the verdict's steps since its last save.

## A step that is changed from outside

An independent solver changed its unprotected model once, in `after_step`, and ended 1.4 times over. No sweep sees that, since
test steps come with no `after_step`. To probe the step after every real one would double the run. So one probe's answer is taken at
the start and again before the verdict, for two exact steps. A second pass in the same process would begin with the changed
model, so the run saves step 0 and ends with `run_again`. A change that is undone before the end stays the client's word.

## A wrong guess

The first version left the twin's noise in the exchanger's accounts. The exact second pass then seemed to have spent some budget,
and was given up after 16 steps. The test that counts the steps given up found it.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The verdict

The checks are too short to see an error that grows slowly in a few modes. The run's last state contains that error, so sbx
tries these four tests, or *tiers*, on it in turn. The run is accepted once one holds. If none does, `solve` takes the steps
again exactly.

`T` is the number of steps. `U` is `tolerance^2` times the peak energy, or less if a much louder source fires late in the run.

| Tier | It holds if | Extra steps | Typical of |
| --- | --- | --- | --- |
| `faded` | The energy is at most `U / 64` | Those of the kick | A shot that is run to its end |
| `balanced` | Exact steps with no sources change the energy by at most `U / T` each, apart from the reported losses; by up to 8 times that if budget is left. A random state must balance too | 3 to 5; more for a long float32 run on a small grid | A closed box, or a sponge with `net_input` |
| `coda` | When the run goes on with no sources, the energy falls to `U / 64`, or below `U / 4` with no rebound for `T / 8` steps | Up to `0.4 T`, and those of the kick | A shot that has nearly faded |
| `twin` | One step's noise, run on its own, gains no more energy than was charged for it, and neither rebounds, nor rises ever faster, nor still rises at a few nodes | `1.25 T` | Absorbing layers; Runge-Kutta in a closed box |

A twin that has held serves later runs of the same solver and model. If it fails, the coda is tried again, for up to `1.4 T`.

An error may also rise and fade again with the field. So after `faded` or `coda`, one step's noise, *the kick*, is followed for `T` steps,
and must not rebound and fall again. A scheme whose errors balance with `net_input` needs only a few steps for that.

A coda, a kick or a twin is saved and stopped as real steps are, so a restart goes on with it, and a slow machine is replaced in it. The event `judged` gives the result. `Options::validated`
skips the sweep and the verdict. Set it only for a scheme that you have shown to be stable, and the same at every step.

### What the verdict costs

These are the extra steps for a shot of 1,000 steps in float32 on a 64 x 64 grid, as `tiers_test` prints them. A `step(n)`
adds about 1,120 for its sweep.

| Scheme | Medium | Checks | Tier | Verdict |
| --- | --- | --- | --- | --- |
| Leapfrog | Closed box | 89 | `balanced` | 39 |
| | Sponge, with `net_input` | 113 | `balanced` | 5 |
| | Sponge, without | 117 | `twin` | 1,426 |
| | CPML | 496 | `faded` | 1,021 |
| | Attenuation, Q = 50 | 138 | `twin` | 1,426 |
| Staggered acoustic | Closed box | 117 | `balanced` | 6 |
| | Sponge, with `net_input` | 141 | `balanced` | 5 |
| | Sponge, without | 149 | `twin` | 1,426 |
| | CPML | 221 | `coda` | 1,156 |
| | Attenuation, Q = 50 | 173 | `twin` | 1,426 |
| Staggered elastic | CPML | 314 | `coda` | 1,156 |
| | Water layer | 250 | `balanced` | 12 |
| | Water layer and sponge | 282 | `twin` | 1,426 |
| Runge-Kutta | Closed box | 135 | `twin` | 1,426 |

These float32 runs all ended as `balanced`:

| Program | Cells | Steps | The verdict's steps |
| --- | --- | --- | --- |
| `sbx-wave`, periodic or with a sponge | 1.2 million | 2,000 | 5 |
| `sbx-wave`, by transposes; by FFT | 131,000 | 50,000 | 132; 1,125 |
| `sbx-acoustic` | 1 million | 2,000 | 5 |
| `bench/elastic`; with `--water` | 262,000 | 300 | 3; 7 |
