# Fading fields

## The problem

The promise is against the peak energy, but a seismic user reads arrivals 60 dB below it. By then the waves
have left an absorbing box, and grid-scale noise has not.

## Options

A step's allowance is scaled by `(energy / peak)^a`. All runs are `marmousi_shot` whole, with `compress =
"always"`. The error is against the energy that remains at the end, 63 dB down. The two columns of bits are
from different versions of the codec.

| `a` | Allowance | Error | Worst trace | Bits, 8 ranks | Bits, 4 ranks |
| --- | --- | --- | --- | --- | --- |
| 0 | Whole | 9.0e-2 | 2.1e-4 | 1.05 | |
| **0.5** | Whole | 1.3e-2 | 1.0e-4 | 1.38 | 1.22 |
| 1 | Whole | 8.5e-3 | 7.8e-5 | 2.11 | 1.82 |
| 0.5 | A hundredth | 1.6e-3 | 1.1e-5 | | 1.84 |
| 1 | A hundredth | 1.2e-3 | 9.2e-6 | | 7.42 |

## Why 0.5

We began with `a = 1`, which keeps the *new* noise in proportion to the field. That was the wrong aim. From
step 600 to the end the field's energy falls 360,000 times, and the noise's only 40 times. So the late error
is early noise, and the tight late bounds only send that noise more exactly. For the same bits, `a = 0.5`
with less noise throughout has a fifth of the error.

## The last factor of ten

A lower tolerance cannot buy it in float32, since the allowance for round-off would make the run lossless:
2.5e-4 gave 3.0e-3. So `noise_share` scales only what the exchanges add. With a later codec, on 4 ranks:

| `noise_share` | Error | Bits | Stepping time, s |
| --- | --- | --- | --- |
| 1 | 1.3e-2 | 1.30 | 325 |
| 0.03 | 2.4e-3 | 1.72 | 334 |
| **0.01** | 1.5e-3 | 1.96 | 326 |
| 0.003 | 1.0e-3 | 2.74 | 342 |

The four ran at once, uncapped, on an overloaded host, so the times say only that the CPU's work is about
the same. Past 0.01 the noise rises out of the codec's empty modes and the bits climb, while round-off
keeps the error from following.

At first this was left to the user, since the ledger cannot know at the start that a field will fade, and
one that does not would pay up to 3 bits. But the solver can know: it has the sponge, the box and the time
of the last source. Its forecast for `marmousi_shot` is 68 dB, against 63 measured; the 13 dB for each wall
that a ray meets is fitted to that one run. It gives `uneven`, whose sources keep firing, the whole budget.
So it does the lab's run, whose waves cross its box about once. A wrong forecast costs bits or late
precision, and never the promise.

Restarts keep their whole reserve. A tenth of the error would cost every early checkpoint 3 bits a value,
for a restart that seldom comes.

## The forecast from measured losses

On models that it had not seen, the fitted forecast left 9 to 39 times the tolerance against what remained, and it served
only `sbx-wave`. The checks now take a loss rate from the error that they follow anyway, from step 16 to 32. It counts only if a
face of the grid has emptied meanwhile. We first asked just that the rate had slowed since step 4, but so it does where RK4
damps the shortest waves, and that cost a closed box 12 bits a value for nothing.

| Question | Rule |
| --- | --- |
| How far may the field fall? | To the floor once the sources have been quiet for 1.3 mean free paths, the longest way out from a cube's middle. 24 steps of a state at rest find the quiet stretch |
| How long does noise stay? | `1 / (1 + rate t)` of it is left, as if the modes' rates were spread exponentially. `marmousi_shot` kept 1/40, where this gives about 1/25 |
| How little noise is worth having? | A quarter of the bound on round-off |

Tried on 64 x 56 x 60 over 2,000 steps, as the error against what remains, in tolerances:

| Rule | Rough, float64 | Weak sponge, float64 | Rough, float32 | Weak sponge, float32 |
| --- | --- | --- | --- | --- |
| None | 889 | 136 | 103 | 136 |
| Noise in proportion to the present energy (by an earlier codec) | 19 | 4.0 | 4.1 | 4.0 |
| The forecast, with noise no lower than the bound on round-off | 0.50 | 0.06 | 0.82 | 1.05 |
| **With a quarter of that** | 0.40 | 0.05 | 0.56 | 0.60 |

We feared 13 more bits a value in float64, since the noise falls by 1e8. It costs 2: most tiles are silent while the field is
loud. The weak sponge shows the forecast's waste, at 58 dB where it planned for 80.

Measuring each shell's rate was the plan, and was not built. What stays is a few slow or trapped modes, which 32 steps cannot
tell from the rest in any shell. So noise that a fast body traps can still outlast this forecast.

## Letting the run correct the forecast

A large absorbing run ended with 0.035 of the error that it could have had. We followed raw and lossy runs of five media on 64 x 56 x 60
and 112^3, over 200 to 1,200 steps. Where the field did fade to the floor, the error stayed only 7 to 11 dB under its limit, so there
was little to gain. The waste was all in fields that fade slowly, for two reasons:

- The measured rate is mostly the sponge's own noise dying. It read 0.0104 in a uniform medium, where the walls take about 0.005, and
  0.0117 in a rough one, whose field leaves ten times more slowly.
- Even the right mean rate would not do. A field collects in slow rock, and white noise does not.

The checks cannot see that in 32 steps, but the run's energy shows it.

| Rule | Verdict |
| --- | --- |
| Extrapolate the energy from the start | Unsound on paper. From the middle of a uniform cube it fell by 1 dB in 200 steps, and by 28 in the next 100 |
| Assume that fastest fall from wherever the field is now | Sound, but by estimate it frees only the last quarter of a run |
| **After a steady fall of 10 dB, go on at twice the steeper of its mean and its latest slope** | A source in a corner loses 9 dB at once and then stays level, hence the 10 |
| **One whole pause between sources stands for the others,** with twice its fall and 6 dB more | Shots to the end had errors of 7.5e-6 in float32 and 7e-8 in float64, in 2.4 and 4.4 bits. They now have about 1.2e-4, in 1.5 and 1.9 |

The first forecast also falls as the fourth power of the time, not the second, which is nearer to the uniform cube.

| Run, float32 | The field's fall, dB | Error under its limit at the end, before | Now | Bits before | Now |
| --- | --- | --- | --- | --- | --- |
| Rough, 112^3 | 18 | 31 dB | 7 | 1.87 | 1.53 |
| Layered, 112^3 | 41 | 18 | 9 | 1.40 | 1.34 |
| Uniform, 112^3 | 82 | 8 | 8 | 1.44 | 1.45 |

None of the 25 runs came within 6 dB of its limit at any hundredth step. A field that falls by under 10 dB in all, with a long quiet
stretch, still gets the cautious forecast. So does the time after a restart, until it has fallen by another 10 dB. The
extrapolation runs to the end of the budget's steps, since the run may be extended that far.

## The rule as built

The checks measure how fast noise leaves, and how long the sources are quiet. If the field may fade, its noise is lowered from the start,
checkpoints included, but never far below round-off. The noise rises again once the run's own energy shows that the field fades more slowly than was forecast.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Fading fields

In an absorbing box the waves leave, but some noise stays. So sbx also tries to hold `tolerance` against the energy that
*remains*, down to `fading_db` under the peak, by adding less noise from the start. This rests on a forecast of the fading,
and is not part of the promise. `fading_db = 0` turns it off.

| `python3 -m tests.accuracy.fading` | Type | Error against what remains | Bits a value | Error with `fading_db = 0` | Bits |
| --- | --- | --- | --- | --- | --- |
| One shot, fading by 80 dB | float32 | 5.4e-4 | 1.5 | 0.13 | 0.6 |
| The same | float64 | 3.9e-4 | 2.5 | 1.2 | 0.6 |
| A weak sponge, 58 dB | float32 | 5.7e-4 | 1.9 | 0.15 | 0.7 |
| A second shot, 50 dB fainter | float64 | 3.2e-4 | 1.9 | 0.76 | 0.4 |
| Shots to the end | float32 | 1.2e-4 | 1.5 | 2.4e-4 | 1.1 |
