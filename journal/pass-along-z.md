# The pass along z, and the solver's update

> This is of commit 48d620f. Its engine was [taken out](speed-work-taken-out.md) for 0.4, and came back in commit 2e9b2913.

## The problem

A step goes through the owner's block twice along z: from the solver's array into bands, and back. In 0.3 the way back wrote an array of results, which the
solver then read again for its update. At the lab's shape those three took 0.83, 1.20 and 0.90 ns a cell. Their floors at 26 GB/s are 0.31, 0.31 and 0.92,
for 8, 8 and 24 bytes.

## How it was measured

One core of a Zen 5 host, on which about 40 other threads were busy, so that the same code varied by half from one minute to the next. Runs of two programs in turn
could not show a gain of 10%. So each variant was built as a shared library, and one process called them in turn on the same arrays, 15 to 61 times. Figures are the least of
those times, in ns a cell, for `float` with rounded constants. Compare only within a row. *Lab* is 32 x 98 x 6,300, and *large* is 47 x 189 x 756.

## What each change gained by itself

| Change | Stage | Lab | Large |
| --- | --- | --- | --- |
| The update takes each bundle from the cache | Back and update | 1.67 to 1.40 | 1.38 to 1.15 |
| One kernel for all bands, in place of a call and a list for each | Forward | 0.80 to 0.76 | 0.70 to 0.66 |
| | Back, to an update | 0.88 to 0.75 | 0.66 to 0.63 |
| The same, and arrays of results streamed by way of a buffer | Back, to an array | 0.99 to 0.81 | 0.83 to 0.67 |
| The real transform in one buffer, with no sweep to untangle it | Forward | 0.74 to 0.63 | 0.60 to 0.48 |
| | Back, to an update | 0.86 to 0.79 | 0.65 to 0.56 |
| Fetching runs, in place of a list of every cache line | Forward | 0.64 to 0.61 | 0.51 to 0.46 |
| | Back, to an update | 0.77 to 0.72 | 0.53 to 0.49 |
| A transpose with one round of general shuffles, in place of four | Back, to an update | 0.72 to 0.69 | 0.49 to 0.46 |
| sbx-wave's two levels change places, so that a step writes one array | Update | 0.52 to 0.48 | 0.59 to 0.47 |

The transpose alone, in the first cache, went from 0.064 to 0.050; its loads and stores take 0.033. Forward showed no gain from it.
A line of 756 or 6,300 values is not whole cache lines, so 0.3 never streamed such results. Sixteen lines together are.

All together, against the kernels of 0.3 with a separate update:

| Block | Forward | Back and update |
| --- | --- | --- |
| Lab | 0.90 to 0.64 | 1.68 to 1.34 |
| Large | 0.64 to 0.41 | 1.37 to 0.87 |
| Large, AVX2 | 0.98 to 0.74 | 1.58 to 1.38 |
| Large, `double` | 1.44 to 1.12 | 3.00 to 2.10 |
| Large, in an exact step | 0.98 to 0.71 | 1.42 to 1.16 |
| 64 x 64 x 1,024 | 0.60 to 0.45 | 1.17 to 1.05 |
| 300 x 300 x 8 | 3.81 to 1.02 | 2.01 to 1.69 |
| 500 x 500 x 1 | 11.6 to 5.7 | 11.6 to 16.2 |

Back and update now move 20 bytes, a floor of 0.77. Forward is 1.3 times its floor on the large block and twice at the lab's shape, where the bundle and the next one nearly fill the second cache.
What is left is arithmetic and shuffles: a block that fits that cache was no quicker than the large one.

The new kernels were at first slower than the old in two places, which only a sweep over shapes showed. Lines of 8 values went back in 3.42 against 1.63; fetching further ahead and finding their places more
cheaply gave 1.58. Lines of 1,024 took 0.75 by way of the buffer against 0.64, so lines of whole cache lines are again streamed directly, in 0.57. A grid with one point along z still goes back to an update
more slowly than it did, and I did not find why. Its forward pass gains a little more than that loses.

A profile of sbx-wave also showed the digest, by which a `Run` notices a state that was changed between steps. It hashes a sixteenth of the state twice a step, in stripes of
2 kB, and took 0.28 ns a cell of a slow minute. In a loop of its own, fetching two stripes ahead took the pair from 0.17 to 0.10. Plain sums in place of XXH3 gave 0.07,
which is not worth a weaker test. The energy is summed within the update, and the mean is held only every 128 steps.

## What lost

| Tried | Result on the large block |
| --- | --- |
| Fetching the update's arrays during the butterflies, as a hint from the solver would allow | Back and update went from 0.83 to 0.93 with three arrays, and to 0.88 with one. At the lab's shape nothing changed |
| Spreading the fetches over the transposes too | Back went from 0.39 to 0.42 |
| No fetches at all | Forward went from 0.60 to 0.64, and back to an array from 0.65 to 0.70 |
| `-fschedule-insns -fsched-pressure` for the transposes, which helps the butterflies | Within the noise |

I expected the hint to hide most of the update. In a loop of pure arithmetic it did: an update of 0.56 fell to 0.25, for 0.03 more in the loop. In the real pass the update only fell
from 0.36 to 0.31, and the transform rose by 0.2. My guess is that 16 bytes a cell are more than memory gives during 0.3 ns of butterflies, and that the lines push the bundle out
of the first cache. So the call has no hint.

## Why the next step's forward pass is not fused

A prototype gained 0.25 ns by transforming each bundle forward again as soon as the update had written it. sbx would have to know that the next input is what the update left, and it cannot.
A solver may add a source or hold its mean afterwards, as sbx-wave does, or give another array, as sbx-wave now does too. A restore or a check changes the state as well. Comparing the input with a
hash reads all of it, which is the read that was to be saved. Write protection costs a fault for each page, and makes the solver's own system calls fail. A promise from the client would work, but a false one
would give a wrong answer with no sign.

## The call

- **Every route hands over the same values.** Exact steps fuse too. A route that makes its results in several passes writes arrays of its own and then walks through them, so a solver has one form.
  Exact runs of sbx-wave and sbx-acoustic had the bits of 0.3 after this change.
- **An exception is held back** until the operator has ended. No route then needs a way to unwind, and the other ranks see a whole step.
- **The update may change only the inputs that it has been given.** For a short while it could change all of them, but a route by axes saves two trips through memory if it reads each plane just before it hands that over.
- **A call gets at least 16 kB of each output,** since it switches the floating-point mode twice.
- **Python gets sections of 512 kB,** gathered by a copy. An exact Laplacian with three NumPy operations took 3.65 ns a cell with arrays. With an update it took 3.89 for sections of 32 kB, 3.64 for 64 kB, 3.51 for 128 kB,
  3.45 for 512 kB and 3.43 for 4 MB.
- **Fortran and Python get sections of the box,** as their arrays have three axes, and a sponge's profile is easier to index so.
