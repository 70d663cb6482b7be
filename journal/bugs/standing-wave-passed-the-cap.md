# A standing wave's blocks passed their cap

Found by a model that tested the first fix of [that cap](blocks-over-their-cap.md). Script: `standing_wave_passes_the_cap`.

**How it showed.** Near the zeros of a standing wave, blocks erred by 6.6e-4 of the field's rms, where 2e-4 is promised. With a 3 Hz shot it was 4.3e-3.

**Cause.** The encoder went by a forecast of the rms, from sums that were up to seven steps old.

**Fix.** Each lossy use measures the real rms first. The forecast and its late sums are gone. [The design](../the-cap-on-a-block.md) has the cost.

**Test.** `test_blocks_keep_their_cap_as_a_standing_wave_passes_through_zero`.
