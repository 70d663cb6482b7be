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

**Cost.** Up to 169 lines along each axis, for each source, at 40 bytes a node. So a shot of more than 64 sources goes without. `positions = "nearest"` does too, since its results must stay those of earlier releases.
The example survey's three shots had ratios of 34.4, 33.3 and 26.7, and now 34.6, 32.7 and 27.0. On a busy host their steps took 3.3 to 4.3 ms, and now 3.2 to 3.9, which resolves no cost.

**Not mended.** Within nine cells, the receiver's stencil meets the source's. Narrower stencils would lose the short waves.
Subtracting the singularity might do better, but needs the wavelet's second derivative as a further source, and was not built.
