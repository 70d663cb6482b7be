# A copy of the start

**The problem.** A resume must refuse a moved pulse in the initial state, and accept round-off. A `float` program that counts its coordinates from its box's origin has other round-off on other boxes: 5e-5 of a steep feature. A pulse of 100 Pa under 63 cells of water is 1.6e-4 of the largest value.
Sums over 512 nodes cannot tell them apart. Two rounds of limits on those sums each traded a wrong answer (`wider_pulse_moves_unseen_on_other_ranks`) for a refusal (`round_off_in_a_narrow_pulse_is_refused`).

**What tells them apart.** A coordinate's round-off changes a node by its own slope times a tiny share of a cell, and only along an axis that is cut otherwise. That is a limit for each node. In a sum of 512 nodes it grows about 150-fold, which is 2% of the step between two cells.

| Option | Outcome |
| --- | --- |
| Hold a part to the change that an eighth of the array has | Built earlier. A pulse with a sigma of 3 cells reaches 17 of 64 tiles, and excused itself |
| Allow each part for its own slopes | Not built. By reckoning it hides 220 Pa on a gradient of 1e4 Pa a cell, where 12 Pa had shown |
| Take the coordinates' round-off from what the other steep parts show | Not built. It refuses a pulse in `float` coordinates on layers that have no round-off |
| Weights that cancel in pairs, or a sum for each plane | Not built. They take out only a background that is uniform along an axis |
| Start over when in doubt | Not built. It is never wrong, but drops a sound run's steps, or an edited one's result |
| Keep the state losslessly | Not built. Waves shrink only 1.2 times so |
| **Keep the state rounded to 2^-17 of its largest value** | Chosen |

**The rule.** The first start keeps a copy of each array that is not 0, and a digest of its cuts along each axis. A resume reads the copy only if a part's sum has moved by more than the copy's error. Each node may then differ by:

- 2e-5 of the largest value, or what most of the array has up to a tenth of the tolerance;
- the copy's error;
- along each axis with other cuts, the step to its neighbours times 2^-22 (nodes + 1,024). That is twice the last digit of a `float` coordinate.

The slopes are the copy's, which is read with a rim, so a box of one plane has them too. No population of tiles is asked, so no change can excuse itself past a tenth of the tolerance.
The parts still see a wide change that is fainter, unless the slopes could explain it. The whole state's sketch was held to 1e-5, which refused a narrow pulse with no background. On other cuts it now has the tenth of the tolerance that the manual states.

**Cost.** A state at rest costs nothing. Any other has one more pass, two sums, and a kept set for each array in the first start. On 192^3 in float32, with one rank and one run each:

| Initial state | The store gains, of the raw array | CPU seconds of the start, before and after |
| --- | --- | --- |
| A Gaussian pulse | 0.2% | 0.44, 0.74 |
| A gradient and a dipping layer | 2% | 0.44, 0.55 |
| Waves of 20 cells | 10% | 0.48, 0.61 |
| White noise | 51% | 0.42, 0.95 |

A resume that reads a copy holds one array more for that time. One with the same values, on any boxes, reads none.

**Limits.** An array with `indices` has no copy. An edit that is under the limit of each node passes, since round-off could have made it.

**Tests.** `test_round_off_and_a_moved_pulse_are_told_apart_on_other_boxes`, and `test_so_they_are_along_each_axis_and_on_boxes_of_one_plane`.
