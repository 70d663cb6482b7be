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

A size only rises, and only by 16 or more, so other solvers keep theirs. A store keeps the sizes that it began with. So one that 0.6 began can still be refused for its layer's round-off. The last section is about its sources.

## Faint sources

Right sizes do not help a source that is 1e-7 of another, though a receiver near it may hear nothing else. So the sum of each step in which sources first fire is now held to its own norm, and no longer to the loudest step's.
Sources that first fire together are also fired alone, each in one local step. That stops at 64, since a fault can have thousands. A `step(n)` does not tell its sources apart.

## Stores that 0.6 began

They have one sum for each step in which sources first fire, with the old sizes. In rock the explosion is 1e-8 of that sum, and the comparison allowed 1e-5.

| Option | Outcome |
| --- | --- |
| Ask every such store with a memory array for a fingerprint | Not built. It stops every PML run of 0.6, and a store that has a fingerprint already would still miss the move |
| Measure the store anew with the right sizes | Not built. That says nothing of the steps that are stored, and drops the prices |
| **Read the sum's last digits** | Chosen. It takes no more steps |

The sum is a double, and on the same CPU and ranks it repeats to the last bit. So it does hold the faint part. Each projection now also has its squares in the arrays with energy. That, and each source alone, give the faintest part of a sum.

| The sum | The resume |
| --- | --- |
| Has no part under 1/16 of it | Is compared as before |
| Agrees to 1.6e-4 of its faintest part | Goes on |
| Agrees only to 1e-5 of the whole | Is refused, also under a fingerprint. Round-off and a move give the same digits here, so the way on is `SBX_ACCEPT_CHANGED_INPUTS=1`. That start stores new sums |
| Has a part under 2^-43 of it | Needs a fingerprint, since a move might change no bit. The first resume stores each source alone |

The rule asks nothing about the release, so it also covers a new store in which an output array drowns the sources. `tests/release/test_sources_of_0_6.py` has stores that 0.6 wrote.
A source can still vanish in a float32 value that a louder one writes in the same step. It is then under the run's own round-off at that node.
