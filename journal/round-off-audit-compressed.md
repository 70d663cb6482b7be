# The audit's run of the round-off travels compressed

**The problem.** When the traces fail their audit, sbx runs the round-off alone from rest, to see whether a second lossy pass could succeed. That run had no noise in its exchanges, so they were raw, for up to the run's steps.

**The change.** Its exchanges may add 1% of the round-off's energy in all, as a twin's do. More noise can only make the receivers read more, so the test is no weaker.
All that it decides is whether the second pass is lossy or exact, and a lossy one is audited again.

**Measured,** once each, on `sbx-acoustic` with 96^3 cells, 600 steps and that budget, on four ranks and machines at 25 MB/s. Both builds took a second pass at a tolerance of 3.9e-5.
The whole job sent 3,186 MB in place of 4,158. Its results were not compared with an exact run's, and the host was too busy for the seconds to count: 268 against 278.

**Not done.** A look still takes three exact steps. Its second differs from its first by 1.7e-4, so coding it losslessly against that should take some 13 bits in place of 32, by a count.
Its third needs only 1e-4 of its own size, but test noise and the codec cannot yet act on one exchange together.
