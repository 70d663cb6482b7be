# A local difference, held against the whole grid

**The problem.** A model tester found seven wrong answers with exit code 0, each on 260,000 to a million nodes. In six, something on a few nodes was held to a share of the whole grid's norm, or of a loud source's. On 6,300^3 a cell could have changed by all of its size.

**The rule.** One sum may say that nothing has changed, by its last digits. It may not excuse a change. That takes the values one by one, or the tiles, and round-off is told from a term by a twin of the probe.

| What was missed | Now | Code |
| --- | --- | --- |
| An array that pushes one node | [An output must leave all other bits alone](bugs/a-small-part-passed-for-an-output.md) | `StepChecks::matters` |
| An amplitude that multiplies a few nodes, or a later step that bends them | A value of the residual that stands out eight times from its array, and from its twin's, is a term | `local_terms.cpp` |
| A valve that moves in a later step of a `step(n)` | Up to 64 kinds of step have tiles. Beyond the typical step's change, a tile may differ by its twin's round-off, and by 2e-6 of its norm, or down to 6e-7 in a long run | `unlike_steps.cpp` |
| A few weights of an image | Each sampled step has tiles, held to 5e-4 of the loudest | `deposits.cpp` |
| A valve that moves in the source's tile | Each scattered mark has signs of its own. If few tiles have moved, it gets a sixteenth of the harmless share | `marks.cpp` |
| A slow rotor that is not protected | A step is repeated with 32 other calls between, and compared value by value | `StepAnalysis::require_no_memory` |

**Bends.** The probes' sizes are powers of two, so a linear step leaves no round-off where no source acts. A local step's sum then shows a bend of one node in any grid, and only up to eight such steps are taken for real. A bend that the run's own sum has found now counts at a resume too.

| Option | Outcome |
| --- | --- |
| Sums in 16 parts for every step, as for sources | Not built. A tile is a run of nodes, so a cube of 8^3 reaches most parts and would excuse itself |
| Hold those tiles to the typical step's 96 last digits | Built first, with a margin of two. It missed the tester's valve of 7e-5 |
| Only a tighter share for all scattered marks | Built first. The valve still passed: all marks had the same weights, and these summed to 1.5 where 24 is usual. And it refused a harmless change of a model, as a model tester showed by `round_off_in_a_model_is_refused` |
| Only the signs | Built. A solver of one array has too few marks, and its valve passed |
| Hold each kind's tiles to 2e-6, in a run of any length | Built. A valve of 2e-5 moved unseen, and left a trace 1% off after 4,000 steps (`slight_lasting_valve_moves_unseen`) |
| Probe a nonlinear step's memory on the ladder's lowest rung | Built first. The rotor's push was then under the limit, which goes with the initial state |
| Sum all kinds of step in a few groups of tiles | Not built. An edit of a step to come would spoil its group |

**Cost.** These are counts, and nothing was timed.

- An `advance` takes no more test steps unless its bits do not repeat, which costs 34. Its first start has two more sums over the ranks, and three with an array that has no energy.
- A linear `step(n)` takes 18 to 24 more local steps, and a real one for each kind of step, up to 64. A store gains 8 bytes for each tile and kind: 3% of a float32 state at most.
- A solver with an array that has no energy stores 8 bytes for each tile of it and sampled step, of which there are under 40.
- A resume whose sums have other digits takes those steps again, and reads their tiles.

**What is left.** A kind has one sum for each tile, so a change near its limit passes by chance: four of ten moves of a valve of 1e-5 did, on 64 nodes. Among over 64 kinds of step, a local change of only those without tiles is still held to the whole norm. A rotor that acts only between the six sampled steps is [not always seen](bugs/a-slow-rotor-was-not-refused.md).

**Tests.** `tests/run/test_small_parts.py`. The script `slight_lasting_valve_moves_unseen` has `test_nor_may_a_slight_one_that_would_add_up_to_the_tolerance`.
