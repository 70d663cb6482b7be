# An image that is summed in every second step was taken for swapped

A model that tested 0.4 found it (`sampled_image_taken_for_swap`), in 0.3 too. A sound loop on `end_step` that had called `calibrate` ended with 64.

**Cause.** Any array that changed with a beat of two or three was refused, unless the checks had found the step to vary. An output does not make it vary, and an exact loop has no such findings.

**Fix.** After `calibrate`, a run is not watched, and one with no store has no restart to spoil. Its replay of a step has shown that nothing is swapped behind sbx's back.

**Test.** `Items.ThatCalibrateFindsToBeOutputsMayChangeInEverySecondStep`.

**Not covered.** Without `calibrate`, such an image is just what one protected half of a swapped pair looks like. Letting it pass would give wrong answers, so it is refused, and the message names both ways out.

A model looked at that again (`image_in_every_second_step`). Saving only after whole beats would be right for an image and for a scratch buffer that takes turns with it. But a leapfrog solver that protects only one of its two swapped
levels shows the same bytes in the same steps, and would then resume wrongly where it is refused today. A stop or a `finish` cannot wait for the beat either. It was not built.

[Comparing the step after a checkpoint](small-swapped-field.md) does not free it either. In every second step, that leapfrog writes only its unprotected level, so its resume shows the same bytes as the image's.
