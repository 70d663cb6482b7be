# Local changes hid in a large grid

**Found by.** A model tester: `valve_passes_for_a_source`, `later_step_changes_unseen_in_a_large_grid`, `later_bend_hides_in_a_large_grid`, `model_beside_a_source_changes_unseen` and `image_weights_change_unseen_in_a_large_grid`.

**How it showed.** A valve of 128 nodes was moved or changed, or 8 weights of an image. The command gave the old result with exit code 0, which was 0.3% to 4% off. A small grid refused it.

**Cause.** Each change was held to a share of the whole grid's norm. In the source's tile, the one other test had weights that cancelled.

**Fix.** [Values or tiles decide.](../local-differences.md)

**Tests.** Those of valves, bends and weights in `tests/run/test_small_parts.py`.
