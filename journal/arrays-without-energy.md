# The size of an array that has no energy

## The problem

The checks give each array a size, such that noise of that size has the same energy in all. A CPML's memory or a memory of Q has no energy, and got the least size of all, which was a velocity's. In SI units that was far too small, with two effects.

- A force put so much into the memory, over its size, that an explosion beside it fell under the comparison's 1e-5. The explosion could move by 100 m, and the run resumed.
- A solver that began from a pulse had only round-off in its layer. That passed for a bend of 3e-3, so the run was exact. Its resume was then refused as another problem, on the same ranks too.

## Options

| Option | Outcome |
| --- | --- |
| Leave such arrays out of the sources' sums | Not built. It mends only the first effect, and misses a source that goes into a memory alone |
| Sum fourth roots, as the step's marks do | Not built. A floor must keep a transform's round-off out, and by estimate that leaves a gain of only 1e3 |
| **Size the array by what one step puts into it from a probe of the others** | Chosen. It mends both, for `advance` and `step(n)`, and a twin that is truly nonlinear resumes too. It costs two or three test steps in a first start, and only if there is such an array |

A size only rises, and only by 16 or more, so other solvers keep theirs. A store keeps the sizes that it began with. So one that 0.6 began has both faults still.

## Faint sources

Right sizes do not help a source that is 1e-7 of another, though a receiver near it may hear nothing else. So the sum of each step in which sources first fire is now held to its own norm, and no longer to the loudest step's.
Sources that first fire together are also fired alone, each in one local step. That stops at 64, since a fault can have thousands. A `step(n)` does not tell its sources apart.
