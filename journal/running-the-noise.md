# The audit runs the noise

Written by a model. The code is in `src/verify/traces/{noise_run,auditor}.cpp`, and the bugs in `bugs/audit-missed-late-noise.md`.

## The fault

The audit modelled each receiver's noise from 32 steps on its own rank. Noise that came later, or drifted, counted as none.

## The design

The step is linear, so the run's error obeys it too, driven by the noise alone. Before the verdict, sbx takes up to `T` such steps from rest, and reads the receivers.

1. The codec and test noise each add the mean step's allowance. The codec has the real colour, and test noise also reaches silence. Every 8 steps a white probe stands
   for the measured round-off. After a lossy restore, it starts from a checkpoint's error.
2. They are the run's own steps, with the sources drowned. Repeating the typical step skipped sbx-wave's correction of the mean, and threw a good pass away.
3. The drive is steady. What a receiver reads at age `a` is what the step `a` before the end has left in its whole trace, so it counts by that step's allowance. Checkpoints keep those in 64 bins.
4. A trace's squared error is 4 times its weighted squares, plus 64 times those of each stretch's mean and alternating mean, since a drift is one draw. Without that term a
   simulated drift passed wrongly in 8% of runs.
5. Readings come at age 32, and then every quarter of the age. Each later age is charged the largest square so far anywhere on the grid, growing as the cube of the age. The run stops once that fits.
   The premise, that nothing in a stable step outgrows a free body's drift, is not proved.
6. It pauses and saves as the twin does, and the launcher counts its steps as progress. A second pass aims at 0.4, and its audit has the same draw: another was once 3.7 times louder.

## After a restart on another layout

The earlier noise entered elsewhere, and cannot be run again. The options were:

| Option | Result |
| --- | --- |
| Charge every receiver the largest value anywhere (the prototype) | 370 times its own noise in a shadow. Sound passes were thrown away |
| Add white noise for the earlier steps | Not built: in the prototype, white noise kicked the mean and made a closed box start over |
| **Run the noise where it enters now, and also keep what each start's checks heard** | Chosen. Those checks hear well what enters near a receiver, which is what a change of layout can add |

Halos and edge modes enter only at the faces, and a receiver 100 cells from an old face is heard by neither. So if one step's noise fills under a quarter of the grid, each
receiver is also charged the level of a typical loud place, `sum(x^4) / (3 sum(x^2))`. That has none of the overshoot of a largest value. A receiver in a deep shadow
can still get a needless second pass that way. The same holds for the steps of an earlier release's store.

The checks' bound was 3 to 80 times stricter than the run of the noise in the fault campaign's shadows. A second pass that was aimed by the run alone then failed after a restart on
other ranks. So a failed pass aims the next under both, which is never higher than 0.3 aimed. A first pass that meets only the run's bound, and is restarted on another layout, is still taken again, as it was in 0.3.

## No needless third pass

A lower tolerance does not lower the round-off. The prototype went exact only if round-off's share of the error's *energy* was too much. But in slow rock a receiver heard it 48 times
as well as the noise, and `third_pass` still took three passes. So after a failed audit of a first pass, the round-off is run alone. If it takes over 0.4 of a limit, the second pass is exact.

## The margin on the sum

In the prototype, sbx-acoustic took a second pass though its first was well within its limit. The run of the noise heard 1.7 times the true squared error there, as the double drive
should, and the factor of 4 came on top. But a sum over many receivers is less a matter of luck than one trace is. So the sum's factor is `1.15 + 2.85 / n`, where `n` is the number of
independent receivers. That is measured in the run of the noise, from the cosine between their samples 8 steps apart, so one mode that all hear gives 1. With the drive, it is close to
the `2 + 6 / n` of 0.3. My first try went by the loudest receiver's share of the error. It could not tell 27 receivers on one mode from 27 on many, and so could not go low enough to help.

## Left

- Round-off is spread evenly, and the cut's bias counts as noise.
- A drift in a run with no traces is not seen. It has no energy, and so breaks no promise.

## Cost

32 steps for loud traces, and `T` in each pass for traces near their limit. The prototype measured 32 of 400 steps for `basin.toml`, 200 of 3,000 for a shot in a sponge, and 10 to 50% in closed boxes.
A save during it holds a copy of the state, as the twin's does.
