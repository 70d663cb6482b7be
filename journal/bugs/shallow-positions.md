# Positions just under a free surface missed their accuracy

Script: `shallow_positions_miss_accuracy`, found by a model that tested 0.5 (surveys).

**How it showed.** A shot 0.5 m deep with geophones at 0.1 m, on a grid of 20 m, was up to 2.6% off the analytic traces.

**Cause.** There the field is all slope, and the windowed sinc's slope beside a node is 1.7% too large.

**Fix.** Along z, the two outermost weights make the stencil's first moment exact. These are the worst errors of `sin(k z)`, over `min(1, k z)`, from a NumPy model:

| Stencil | Down to 6 nodes a wavelength | Down to 3 |
| --- | --- | --- |
| 0.5's | 1.68% | 1.68% |
| A window that ends at 0 | 1.70% | 1.70% |
| A Kaiser shape of 9 | 0.15% | 3.9% |
| Least squares for each depth, which needs a solver | 0.05% | 0.17% |
| **An exact first moment** | 0.06% | 0.24% |

Away from a surface the error stays at 0.13%. Runs that 0.5 began keep its stencil.

**Tests.** `test_positions_keep_their_accuracy_at_any_depth` and `test_a_run_of_0_5_keeps_its_stencils`.

**Cost.** A point between nodes has 13 weights along z in place of 12.
