# A free surface without a mirrored grid

**Problem.** `sbx::Fft` and `sbx::Derivatives` are periodic. A trial survey mirrored its model for a free surface, which doubles the
memory, the traffic and the checkpoints. The floor is the plain grid's step.

| Option | Exact? | Cost |
| --- | --- | --- |
| Mirror the grid, with image sources | Yes | Twice the cells. Steps of 13.2, 13.3 and 19.4 ms, against 5.2, 5.8 and 6.4 |
| Hold the top plane at 0 in the periodic grid | No: a spectral derivative reaches across the plane | Not built |
| A sine transform along z in each of the library's methods | Yes | Not built: it changes four paths of the main job |
| Correct the periodic Laplacian along each line (chosen) | To round-off | Steps of 6.1, 7.3 and 9.5 ms. No more memory or traffic |

Times are medians of 300 exact steps of 192 x 128 x 128 floats on four ranks, in three runs. The host was so busy that a run which differed from the plain one only
in its source took 4.5 to 9.0 ms. A profile on one rank is steadier: the correction had 17% of the samples, and the leapfrog kernel 12%. A lossy step on a slow link was not timed.

**Derivation.** Let `K(d) = -(pi / n)^2 (-1)^d / (2 sin^2(pi d / 2n))` be the second derivative on `2n` periodic nodes. The sine series has
`K(i - j) - K(i + j)`, and `n` periodic nodes have `K(i - j) + K(i - j + n)`. With `a = pi i / n` and `b = pi j / n`, they differ by

    2 (-1)^(i + j) (pi / n)^2 m / (sin a + sin b)^2,   m = 1 + sin a sin b for even n, and cos a cos b for odd n.

That is a squared Cauchy matrix times a semidefinite one. So pivoted Cholesky applies, and the rank grows as `log n`. The factors are symmetric about the
middle of the line, which halves the work: a node costs one multiply-add for each factor.

| Nodes along z | 128 | 1,024 | 6,200 |
| --- | --- | --- | --- |
| Rank in float32 | 9 | 12 | 14 |
| Rank in float64 | 17 | 24 | 29 |

Lines along z are whole on every rank, except in bricks, so `"edges"` takes pencils. The library sees an ordinary client whose step is linear and keeps its energy.

**The top plane.** Setting it to 0 in each step would lose the energy of a test state or a rounded checkpoint without reporting it. So it is
cut loose instead, with the Laplacian's diagonal as its own spring. Exchange noise never reaches it. A rounded checkpoint leaves its share of error there.

**Checks.** Against a mirrored float64 run in a rough medium, with 2 to 256 nodes along z: within 1e-12 in float64 and 2e-5 in float32. Against a source and its image: 0.12 to 0.21%, also at
a depth of 0.65 nodes. Under `compress = "always"`, `"transposes"`, `"fft"` and `"edges"` sent 11 to 13 times fewer bytes, with a verdict of five steps.

**Not proved.** The checkpoint codec bounds an error's energy by odd reflection half a cell outside a piece. The surface lies half a cell further in, so that proof does not
cover it strictly. Nor does its lower bound on the energy, once the top plane has an error. These are a rounded checkpoint's true error energy over the stated one:

| Grid | 40 x 30 x 40 | 200 x 1 x 60 | 40 x 30 x 6 | 2 x 1 x 400 |
| --- | --- | --- | --- | --- |
| Periodic | 0.958 | 0.963 | 0.903 | 0.796 |
| Free surface | 0.963 | 0.972 | 0.921 | 0.796 |
