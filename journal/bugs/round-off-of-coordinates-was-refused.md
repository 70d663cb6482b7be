# The round-off of coordinates was refused

**Found by.** A model tester: `round_off_of_coordinates_is_refused`. It came with [a tile's parts](pulse-on-a-gradient.md), in no release.

**How it showed.** A float32 program took its coordinates from its box's origin. Its resume on other ranks gave 64, for another initial state.

**Cause.** No part could stand out from the median change of its array. That is 0 if most boxes keep their origin, while the others' values differ by 1e-5.

**The first fix,** which [a copy of the start](../a-copy-of-the-start.md) has replaced. The store has the boxes on which the parts were summed. On other boxes, a part must stand out from the change that an eighth of the array has, or 3 tiles. And if any tile has a change in half of its parts, the floor rises up to fourfold, to 8e-5 of the largest value.

| Option | Outcome |
| --- | --- |
| A higher floor | The wave's round-off is 2e-4 of its largest value in a part, and the pulse on a gradient is 4e-4 |
| Hold each tile to its own median | By reckoning, one tile in 5,000 would stand out by chance, and a large grid has millions |
| Allow any change that one tile has throughout | Built first. A wide pulse excused itself, as a model tester showed by `wide_pulse_moves_unseen_on_other_ranks` |
| The higher floor for all changes | It missed a pulse of 30 that had moved by one cell |
| Allow that on the same boxes too | It would miss a broad, faint pulse on a gradient, for no gain |

**Its cost.** On other boxes, a faint pulse on a gradient can be missed if it reaches an eighth of the tiles, or is wide and under 8e-5 of the background. Round-off over that floor in a few tiles is still refused (`round_off_in_a_narrow_pulse_is_refused`), since its sums are those of an edit. A state that is not at rest takes up to one more sum in its first start, and two in a resume with other bits.

**Tests.** `test_coordinates_may_round_otherwise_on_other_boxes` and `test_so_does_one_on_a_gradient_but_no_round_off`.
