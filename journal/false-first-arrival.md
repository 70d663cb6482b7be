# A false first arrival in line with a source

**Problem.** A streamer 12 m deep, in line with a source 8 m deep, was 2 to 12% off the analytic traces, with no compression. Each trace had an event at the time of the shot.
The analytic test had shown 0.85% in line with a source, and its receivers had been moved off the axes. That hid the bug: under a free surface the true wave falls as `1 / r^2`, and so does the error.

**Cause.** The symbol `k^2` of a spectral derivative has a kink at the Nyquist wavenumber. So it couples a node to its whole line, by `2 (-1)^d / d^2`.
A point source has an evanescent field at that wavenumber, which this carries along all three axes at once.

| Option | Error at 8, 10.6 and 20 cells | |
| --- | --- | --- |
| The windowed sinc alone | 24, 17 and 70% | |
| A source of radius 12 that has nothing at the Nyquist wavenumber | 201, 69 and 0.25% | It rings over its whole width |
| **Forces along the three axes that cancel the far coupling** | 2.5, 0.5 and 1.2% | 3.4, 1.2 and 4.1% if they ignore the wavelet's frequency |

Those are from a model at one damped frequency, which overstates the far errors.

The far coupling is the whole less its part under a Gaussian. Over six random positions, a width of 3.5 cells was within 0.6% from 9 cells on. Widths of 2 and 4.5 gave 1.6 and 2.1% there, and 3 was worse at 7 and 8 cells.
The forces are that coupling, applied to the source's stencil over `k^2 - (omega / c)^2` at the Nyquist wavenumber. They go by the speed at the source's node, and sum to 0, so they do not push the mean.

**Result.** The worst relative error of a trace, in percent, over three positions of the source and four receivers in each cell along x. The grid is 96 x 64 x 48, uniform, with 8.3 nodes to a Ricker's peak wavelength.

| Cells from the source | 4 | 5 | 6 | 7 | 8 | 9 | 12 | 19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 and 0.6 cells under a free surface, before | 112 | 80 | 34 | 20 | 20 | 19 | 19 | 20 |
| After | 113 | 83 | 39 | 6.4 | 2.8 | 0.92 | 0.82 | 1.04 |
| With no surface, before | 16 | 8.6 | 2.8 | 1.7 | 1.5 | 1.3 | 0.99 | 0.70 |
| After | 16 | 9.0 | 3.3 | 0.33 | 0.27 | 0.19 | 0.19 | 0.26 |

The analytic test has receivers in line along each axis again, at 8.4 to 10.6 cells, under the same 0.4%. The first test's places were never committed. Two that were tried at 7.2 and 7.6 cells gave 1.2 and 0.8% for the shallow source.

**Cost.** Up to 169 lines along each axis, for each source, at 40 bytes a node. So a shot of more than 64 sources went without, [until 0.7](many-sources.md). `positions = "nearest"` goes without, since its results must stay those of earlier releases.
The example survey's three shots had ratios of 34.4, 33.3 and 26.7, and now 34.6, 32.7 and 27.0. On a busy host their steps took 3.3 to 4.3 ms, and now 3.2 to 3.9, which resolves no cost.

## Near the source

**Problem.** Within nine cells, errors were still as large as the wave. A point source's field is `1 / r`, and no grid holds that. So no stencil can mend it: the smooth source above is the worst of the three there.

| Option | |
| --- | --- |
| Refuse such receivers | Most streamers begin within nine cells. Not built |
| Subtract the singularity from the field, and drive the rest by a shell of forces | It changes the state, so stores with exact positions could not resume. Not built |
| **Add to the traces what the grid lacks** | It costs nothing in a step, and changes no store |

What the grid lacks is made of waves too short to travel. So it is a power series in `(omega / c)^2`: the wavelet and its even derivatives, at the time of the shot.
The first term is static, and holds in any medium. The others take the speeds at the source and the receiver.
Each term is a moment of the true heat kernel less the grid's. Those are products over the axes, so one formula serves uneven spacing, an axis of one node, the free surface, and the forces above.

The same grid and receivers as above, in percent. Rows after the fourth have two positions of the source.

| Cells from the source | 0 | 1 | 2 | 4 | 6 | 8 | 12 | 19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| With no surface, before | 61 | 25 | 22 | 15 | 3.2 | 0.27 | 0.19 | 0.26 |
| After | 0.02 | 0.03 | 0.05 | 0.08 | 0.24 | 0.20 | 0.19 | 0.26 |
| Under a free surface, before | 74 | 80 | 104 | 111 | 38 | 2.7 | 0.82 | 1.04 |
| **After: five terms** | 0.02 | 0.05 | 0.09 | 0.20 | 0.65 | 0.62 | 0.23 | 0.30 |
| One term, up to 1.5 cells squared of heat time | 3.1 | 5.5 | 5.9 | 6.7 | 2.1 | 0.96 | 0.86 | 1.06 |
| Two terms, likewise | 0.44 | 0.86 | 0.97 | 0.85 | 0.75 | 0.57 | 0.25 | 0.37 |
| Three terms, likewise | 0.10 | 0.21 | 0.24 | 0.26 | 0.59 | 0.63 | 0.23 | 0.30 |
| Five terms, up to 2.2 cells squared | 0.02 | 0.05 | 0.10 | 0.28 | 1.03 | 1.17 | 0.24 | 0.30 |
| 65 sources, so no forces on the axes, before | 75 | 79 | 102 | 109 | 33 | 12 | 13 | 15 |
| After | 0.02 | 0.05 | 0.09 | 0.20 | 0.65 | 0.62 | 0.23 | 0.30 |

A longer heat time was expected to do better, and did worse, presumably since the stencils' ripple on waves that do travel has no such series. It ends at 0.8 cells squared: on another grid, 0.7 and 1 were alike, and 0.4 was worse.

- In two dimensions, 25, 3.4 and 1.0% at 0.2, 1 and 4.5 cells fell to 0.05% or less.
- In a medium of 1,700 to 3,100 m/s that varies over 8 to 16 cells, against a grid four times as fine: 57, 6.8, 1.5, 2.6 and 3.5% at 0.2 to 4.5 cells fell to 0.14, 0.40, 0.54, 0.29 and 0.14%. That leaves out a factor of 1.035 on all traces, since a source goes by the speed at its nearest node.
- At 5.6 nodes to the peak wavelength, the grid itself is 2% off, or 4.3% under the surface. Near receivers were then within 2.0 and 4.9%.

**Cost.** Rank 0 works the series out as it writes. For 10,000 receivers at nearly the sources' depth, one source added no CPU time that showed, and 100 added 0.35 s. With no two positions sharing a coordinate, 100 added 20 s. That is one run each, on a busy host.

**The forces on the axes are now needless for traces,** as the last row shows. They stay because they also clean snapshots, and because stores with exact positions hold a state that they drove.

**What cannot be mended.** At a source the true field is infinite. And `positions = "nearest"` defines a trace as a node's value, which references and stores depend on. In both cases the log names the receiver and the remedy before the first shot.
