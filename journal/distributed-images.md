# Images that are distributed

## The problem

A migration sums an image between its steps. As a protected field it was refused, since only a step may change the state. Inside `step(n)` it worked, at 6,279 steps for 1,000 in a model's trial of 0.4.
So the example kept the whole grid as `Bytes` on every rank, which cannot scale.

The floor is one box of memory, no test step, and no work in a step that saves nothing.

## Options

| Option | Why not |
| --- | --- |
| A flag on `Field` that takes it out of the checks | Every probe, sketch and copy of the state would need that exception. The rules for sums would all be written a second time |
| `Bytes` that sbx cuts by a box | They would need a second way to read overlapping pieces, and readers could not export them |
| An accumulator that sbx owns, with `add(a, b)` | It fixes the imaging condition, and Fortran codes have their own arrays |
| **`Bytes` to the run, and a lossless field to the store** | Chosen |

None of the others was built. `ClientData` is either plain `Bytes` or an image. So seals, second passes, handed-on stacks, runs in turn and the digest of the program hold for both, and no stored format changed.

Three things differ.

- Its first contents have a digest by node, which is the same on any boxes. So a dropped shot is found exactly on other ranks, where `Bytes` need a fingerprint or are refused.
- Test steps keep a checksum and no copy. A step that changes an image is therefore refused, where one that changes `Bytes` runs exactly.
- The start of a second pass is saved with no `Bytes`. A field cannot be left out of a piece, so the restore puts the first image back.

An image takes no ghost cells. A gradient that is scattered into them, and folded at the end, would lose those sums at a restart.

## Measured

The host was busy, with a load of 60 to 90 on 32 cores. Counts do not depend on that.

| A state and an image of 32 MiB each, on one rank | Peak memory, MiB |
| --- | --- |
| The image is not protected | 180 |
| An image that begins as zeros | 180 |
| An image that begins as a stack | 212 |
| The same array of zeros as `Bytes` | 246 |

A run calls its step equally often with an image and without (`test_it_costs_no_test_step`).

`python3 -m bench.languages.images [25]` gives these medians of three whole runs on two ranks, in ms a step, without and with the image protected. With no cap, runs of one kind differed by up to a factor of two, so those columns resolve no cost.

| Language | 16^3 | 128^3 | 16^3 at 25 MB/s | 128^3 at 25 MB/s |
| --- | --- | --- | --- | --- |
| C++ | 0.111, 0.069 | 16.5, 10.6 | 0.42, 0.44 | 214, 216 |
| C | 0.060, 0.084 | 13.3, 11.9 | 0.54, 0.45 | 216, 217 |
| Fortran | 0.052, 0.073 | 13.1, 11.9 | 0.43, 0.49 | 214, 215 |
| Python | 0.085, 0.127 | 16.5, 17.4 | 0.45, 0.45 | 213, 225 |

A random search by the same model that wrote the code ran 101 surveys, with 207 kills, 176 stops or passes left to the next start, and random ranks and boxes at every start. It used `solve`, held loops, `end_step` and `Turns`.
98 gave the known image bit for bit. Three were refused a second pass, as the manual says, since both partners protected the image. Its script is not kept.

## The migration

Six shots on 64^3 nodes ask for 12 runs of 768 steps. These are on three ranks under `sbx run`.

| Variant | Steps taken over steps asked for |
| --- | --- |
| Exact | 1.075 |
| Lossy, as first written | 1.387 |
| Lossy, with the damping as the step rounds it | **1.265** |

The first version divided by `1 + damping` in float, and reported its losses with `damping` itself. That bias failed the balance of the third backward run, which took a twin of 1,116 steps.
My other guess, that a static part of the field spoiled the readings, was wrong: sending velocities down in place of displacements left the twin, and made each forward run 290 steps longer.

After the first shot, a forward run takes 282 extra steps and a backward run 85. Most of the difference is the audit of the traces, which a migration of recorded data would not have.
The checks cost about as much on a smaller grid, so 32^3 nodes with 384 steps took 1.35 times, before the fix.

The image is within 1.4e-4 of the exact run's, and its deeper half within 6.3e-4. With rank 0's machine and store lost in the third shot, and all killed in the fifth and resumed on four ranks, those are 1.4e-4 and 6.2e-4.
The exchanges shrink 17 times, and the stores take 0.3 GB in place of 3.0.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Stacking shots

| Way | A resume | Memory |
| --- | --- | --- |
| Each shot adds to the same array, as above | Opens every shot, in the same order. Finished ones take no step. A shot that would begin with other values is refused, on any ranks. The last shot's store holds the stack | The array, and sbx's copy for a second pass |
| Each shot begins with zeros, and you add it to a stack after `finish` | May drop, add or reorder shots | The array and your stack. sbx keeps no copy |

### A migration

[examples/migration.py](../examples/migration.py) migrates six shots in 3D. It stores each forward wavefield in a [series](../docs/series.md), and reports its sponge's losses as `net_input`.
Work those out from the coefficients as the step rounds them, or the verdict may take a twin run.

```sh
PYTHONPATH=build/python build/bin/sbx run --machines 4 --ranks 4 --store /tmp/store -- \
  python3 examples/migration.py /tmp/migration --compress always
```

On three ranks, its 12 runs take 1.27 times the steps that they ask for, with all checks. Its image is within 1.4e-4 of the one that `--compress off --bound 0` gives.
