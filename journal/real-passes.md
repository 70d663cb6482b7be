# Cosines and the transform along z, by a real first pass

> This is of commit 48d620f. Its engine was [taken out](speed-work-taken-out.md) for 0.4, and came back in commit 2e9b2913.

A lossy step takes cosines along two axes and a real FFT along z, and then all three back. Memory allows 0.31 ns a cell for each
pair of cosines, and for z. 0.3 took 0.69 for the cosines. It sent two real lines through one complex FFT, and then swept them
again to part them. A prototype took 0.39 in two passes, but only for four lengths. Blocks are a grid over a mesh, so any length occurs.

Times are ns a value, in float, on a Zen 5 host that was very busy: one program's time moved by 2x within minutes. So the variants were
loaded into one process and timed in turn, 60 to 150 times, and we give medians. Compare only within a row. `lines_bench` times today's code.
In those minutes a core took 0.15 for twelve FMAs a value, and 0.046 for a copy within L1.

## The design

A line of `n = R M` values is a table of `R` rows. A real transform of each column leaves `R / 2 + 1` complex rows, and ordinary
passes finish those. Nothing is left to part. For cosines, the last pass applies Makhoul's weights and stores straight to cosines `k` and
`n - k`. For z, it conjugates the wavenumbers over `n / 2`, in place. The way back is the transpose, so one table of constants serves both.

- 16 real radices and 13 complex ones have code of their own. They are compiled apart, so any pair combines.
- Any other odd `R` is a dense product, to 191, and then a convolution. So an odd `nz` no longer costs double.
- The real rows are treated as complex. That wastes one row in nine at `R = 16`, and saves a third kind of kernel.
- Filters take the same passes. Four kernels that parted twin lines are gone.

## Result

Each cell has 0.3's time and then today's. Cosines are forward along both axes of a band that comes from memory. Along z the lines are in the cache.

| | AVX-512 | AVX2 |
| --- | --- | --- |
| Cosines, 98 x 98 | 1.09, 0.79; in a quiet minute 0.73, 0.37 | 1.20, 1.01 |
| 94 x 95 | 1.85, 1.09 | 2.03, 1.51 |
| 48 x 189 | 0.80, 0.53 | 0.97, 0.78 |
| 47 x 189 | 1.12, 0.66 | 1.71, 1.13 |
| 27 x 108 | 0.77, 0.41 | 1.21, 0.53 |
| 12 x 756 | 0.84, 0.72 | 0.92, 0.75 |
| 10 x 160 | 0.75, 0.40 | 1.48, 0.99 |
| 163 x 149 | 2.64, 2.10 | 4.03, 4.29 |
| 98 x 98 in double | 1.87, 0.98 | |
| Along z, forward and back together: 160 | 0.49, 0.37 | 0.51, 0.51 |
| 157 | 5.07, 3.55 | 7.86, 8.45 |
| 174 | 0.97, 0.63 | 1.36, 1.05 |
| 384 | 0.39, 0.32 | 0.59, 0.55 |
| 432 | 0.42, 0.34 | 0.59, 0.61 |
| 756 | 0.47, 0.34 | 0.89, 0.71 |
| 756 in an exact step | 0.57, 0.46 | 1.02, 0.87 |
| 756 in double | 1.00, 0.72 | |
| 1,512 | 0.53, 0.37 | 0.85, 0.75 |
| 6,300 | 0.80, 0.60 | 1.07, 1.04 |

Complex transforms share the new passes. Those of 96 and 756 are 13% quicker, and those of 54, 384 and 1,512 up to 12% slower.

## What each change gained by itself

| Change | Before | After |
| --- | --- | --- |
| The real pass, with one general kernel after it: cosines of 96; of 98; of 12 | 0.25; 0.31; 0.26 | 0.22; 0.24; 0.31 |
| A kernel of its own for the weights, with bundles as its inner loop, and one pointer for both parts elsewhere: 96; 12 | 0.18; 0.22 | 0.16; 0.11 |
| Fetching the next batch in the first axis: a cold band of 98 x 98 | 1.01 | 0.56 |
| Reading the first batch in order before that: 1 x 756 | 0.52 | 0.35 |
| Letting GCC schedule before it allots registers: z forward at 756; at 6,300 | 0.21; 0.42 | 0.18; 0.35 |
| Separate stores in each branch of a pass: z forward at 6,300 | 0.36 | 0.34 |
| Spacing out rows whose length is a multiple of 32: z forward at 1,536; cosines of 1,024 | 0.53; 0.79 | 0.34; 0.41 |
| Two folded matrices for a prime from 29 to 167, in place of two passes: 47; 97; 163 | 0.36; 0.87; 1.14 | 0.32; 0.67; 0.97 |
| The own share by batches, with its band fetched ahead: the whole stage, at 47 x 189 | 1.32 | 1.24 |

The last row is from whole runs of `one_rank`, whose other stages took the same time in both. In a busier pair it was 1.91 and 1.46.

## Wrong guesses, and what lost

- **Fewer sweeps alone gained almost nothing.** The first version ran 210 instructions for a butterfly that has 60 of arithmetic. On a shared core,
  time followed the count of instructions, not of flops or of sweeps.
- **Four kernels for each radix,** one for each kind of factor, were within 3% of two, and took 1.8 MB against 1.2.
- **We blamed addresses that GCC parks in vector registers.** Forbidding that changed nothing, nor did `-fno-tree-ter`. It is the order that matters:
  GCC found every address before it used any.
- **Scheduling loses on AVX2,** by up to 25%, so it is an attribute of the AVX-512 kernels alone.
- **Batches twice as large** gained nothing. **Filtering a few rows at a time** gained 3% at 2,048 and nothing below.
- **Smaller radices** did not cure powers of two: z at 1,024 took 0.40 and 0.45 with 8, against 0.32 and 0.41 with 16.
- **The folded matrices** lose at 17 and 23, and on AVX2 they lose 5 to 15% to the passes, since `Matrix` loads an entry for each product there.
- A new test of bias first failed at 4e-10, against a limit of 3e-10 that we had guessed. With 16 times the lines it fell to 1e-10, as chance does.
  The limit is now seven times chance, and a tenth of a rounded constant's error.

## What is left

- Where `n / R` is a multiple of 64, the way back is slower than in 0.3: 0.41 against 0.34 at 1,024, and 0.48 against 0.39 at 1,536. Forward is quicker by
  a little less. Its stores all fall in one set of L1, which we think is the cause. Filters of 1,024 and 2,048 are 6 to 10% slower, and cosines of 512 by 14%.
- 47 points cost three times as much as 48, and are bound by their 24 FMAs a value. Rader's order would make the matrices Hankel, and Karatsuba's
  splitting would then save a quarter of the products at each level. We did not build it. Primes over 191 are 5 to 12% slower than in 0.3.
- The prototype's cosines of 96 are still a fifth quicker in the cache, since it knows both radices when it is compiled.
- The kernels take 3 MB where they took 0.8, and three files compile for up to a minute each. AVX-512's later forms share its first one's code.
- With all of the sanitizers' checks, `passes.cpp` took 750 s to compile on this host, and rolling its loops did not cure that. The three files
  are now built without the checks of undefined behaviour and of scopes, in about two minutes each.
- The block codec keeps its own FFT, whose bits must agree on every target.
