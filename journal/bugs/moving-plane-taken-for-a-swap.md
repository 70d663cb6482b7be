# A plane that moves was taken for swapped arrays

A model that tested 0.4 found it (`moving_plane_taken_for_swap`). A sound loop on `end_step` ended with 64.

**Cause.** sbx read 64 values at a fixed stride, which met only every third plane. So the array seemed to rest in a beat of three.

**Fix.** An array rests in a step if its checksum is unchanged. A run with a store already took one in each step. But a source may touch the idle buffer of a real swap. So an array also rests if a step changes none of 512 scattered
samples on each rank, while another changes 24 or more.

The checksums then refused an image of one well that is summed in every second step, as a model that tested the fix found (`well_image_taken_for_swap`). So a change in few values counts only if another array changes in its rests.

**Tests.** `Items.WithAPlaneThatMovesAreNotTakenForSwapped` and `Items.WithAFewValuesThatBeatAreSwappedUnlessAFieldGoesOnBesideThem`. **Cost.** 512 reads of each array in a step, for 64. With no store, a swap of a nearly empty field is no longer noticed, and does no harm.
