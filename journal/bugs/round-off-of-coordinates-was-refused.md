# The round-off of coordinates was refused

**Found by.** A model tester: `round_off_of_coordinates_is_refused`. It came with [a tile's parts](pulse-on-a-gradient.md), in no release.

**How it showed.** A float32 program took its coordinates from its box's origin. Its resume on other ranks gave 64, for another initial state.

**Cause.** No part could stand out from the median change of its array. That is 0 if most boxes keep their origin, while the others' values differ by 1e-5.

**Fix.** The store has the boxes on which the parts were summed. On other boxes, a part must also stand out from the largest change that half of any one tile's parts have. Round-off moves all parts of a tile, and an edit of a few nodes does not.

| Option | Outcome |
| --- | --- |
| A higher floor | The wave's round-off is 2e-4 of its largest value in a part, and the pulse on a gradient is 4e-4 |
| Hold each tile to its own median | By reckoning, one tile in 5,000 would stand out by chance, and a large grid has millions |
| Allow that on the same boxes too | It would miss a broad, faint pulse on a gradient, for no gain |

**Cost.** On other boxes, such a broad pulse is held only to a tenth of the tolerance, of its tile's variation. A state that is not at rest takes up to one more sum in its first start, and two in a resume with other bits.

**Test.** `test_coordinates_may_round_otherwise_on_other_boxes`.
