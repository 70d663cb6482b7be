# The cost of the checks

## The problem

Every run paid for all the checks at its start, even where it then sent raw data. They took 30 s on `lab_pencils`, against a lossy
step of 0.14 s, and each shot of a survey paid again. We aimed to halve them. We did not: they fell by a third for
`bench/elastic`, and by a tenth for `sbx-wave` with traces. The larger gain is that many runs no longer make them.

## Where the time goes

We timed every test step on a small `lab_pencils`: 96 x 192 x 192 on four machines at 25 MB/s, with 512 sources and 600 steps.
An exact step took 280 ms, a rough one 85, a lossy one 35 and a local one 22. Passes over memory and the copies on disk were under a tenth.

| Part | Before, s | What changed |
| --- | --- | --- |
| Replay, and the arrays' weights | 0.9 | The replay takes no noise unless a test of linearity fails. The weights are rough |
| Linearity | 1.3 | Nothing |
| Amplitudes | 1.6 | Local steps first. An exact run with a fingerprint skips them |
| Energy and receivers of a probe | 0.6 | The energy is rough, and neither is read without a store |
| Has the step changed? | 0.6 | Two local steps, shared with the check at each save |
| The energy's form, sensitivities and shaping | 2.4 | Kicks that are not shaped may be off by 4% |
| Following an error | 2.2 | Twice the noise. 8 steps if the energy is conserved and there are no traces |
| The traces' noise | 1.8 | Its kicks may be off by 4% |
| Reading the prices | 0.4 | The same |
| The `balanced` verdict | 1.4 | Nothing |

## Measured

The host was heavily loaded, so only the test steps' share that waits for the link is steady. Each figure is one run, and the sides alternated.

| Seconds in the checks and the verdict | Before | After | State error, before and after |
| --- | --- | --- | --- |
| That `lab_pencils` | 10.9, 12.7, 12.2 | 10.5, 12.1, 10.7 | 8.0e-5 both; the limit is 1.1e-4 |
| `bench/elastic`, 64^3, 200 steps, at 25 | 9.5 | 6.2 | 5.6e-5 and 5.5e-5; the limit is 6.3e-5 |
| `sbx-wave` on one machine, 1.6 million cells, 1,000 steps | 0.97, 0.70, 0.62 | 0.24, 0.21, 0.23 | 0 |
| The same with `compress = "off"` | 0.28 | 0.26, 0.32, 0.23 | 0 |

In a last and quieter pair, that `lab_pencils` took 8.1 s and 0.2 took 5.6. So what has been added since 0.2 is still 8% of this short run, where the aim was 3%.
The whole runs scattered too widely to show a difference of 3%. We did not time the full size.

## Checks that wait

Under `auto`, the tests on noise run once `saving * steps left > (1 - saving) * extra steps`. The extra steps are 200 for the tests, the
sweep of a `step(n)`, and 1.25 times the run if the energy neither is conserved nor comes with its losses. Until the first round has been timed, the saving
knows only the link, so it must pay four times over. Waiting for that round in every run would cost a slow link eight exact steps.

The tests that tell one problem from another cannot wait, since every run with a store saves its last state. Nor can
the test of an array with a bound of its own, which a checkpoint would otherwise round unchecked.

## Sharing between shots

The key is a digest of every bit that a local step makes of a probe. A comparison to round-off would also match the next model
of an inversion, and a twin must not be shared with that. The key cannot see the plans' layouts, the units around them or the
weights. So a later run compares the layouts, makes a test save and reads the prices once. The count of steps that seeds the dither
restarts after the checks, so that it does not depend on how many test steps were skipped.

A twin asks nothing of the real state. It is shared if it had at least this run's round-off, and its highest mean fits this run's room.

## What we weighed and left

- **Linearity on local steps.** Scrambled data can make a step's result far larger than the real one, as when a Poisson solve follows a
  divergence. That would hide a small term that is not linear, and misstate the round-off.
- **No replay at all.** A private clock whose source fires in the first call would then go unseen. Every test step must be held against another.
- **One probe for the spot check and the `balanced` tier.** The first needs only to repeat, so it can be local. The second needs real exchanges.
- **Fewer samples for the traces,** or samples from nearby nodes. In a rough medium the noise differs from node to node.

## A private clock

Test steps move a solver's own counter on, so its late source fires early. Sweeping every `advance` would find that, and would cost
the form its purpose. Instead sbx watches the energy in steps with no source; [the manual](../docs/accuracy.md#assumptions) has its
gaps. It refuses the solver if the energy rises from rest, if it rises and a step then fails to repeat, or if it has jumped under a step that conserves it.
An exact run reads the energy only at each save, at steps 8, 16, 32 and so on, and at the end. Our first version read the energy at steps 8, 16, 32 and so on in lossy runs too. Those exact energies added 6% to the bytes of a short elastic run.

## Two needless verdicts

The traces' audit multiplied the worst scatter of a measured level, 8, by the worst luck of one sample, 9. They are independent, so for
a single trace their logarithms now add as squares. That gives 21, near the 19 of an F distribution with 1 and 8 degrees of freedom.

The `balanced` tier gave up if three samples scattered too widely. A closed box then took a twin, though 36 samples balance it. Before 16 samples it now gives up only at four times that scatter.

## Size

`src/run` had 8,440 lines, and has 8,955. Two comparisons of a probe became one, and the observers lost five calls. But waiting, sharing and
the watch added more than that saved.
