# A small plume that was swapped with a scratch array went unseen

A model that tested 0.4 found it (`compact_field_swaps_unseen`). A loop on `end_step` protected one of two buffers that it swapped. The field filled 0.4% of the grid, and a resume ended 83% off with exit code 0.

**Cause.** [The exemption for an image along a well](moving-plane-taken-for-a-swap.md) let any beat of a few values pass, unless another protected array took over.

**Fix.** An output needs a field to be the output of. So the exemption holds only if another protected array changes in the rests. Or if one never changes, since a model that tested this had a field at rest until a late source (`time_axis_taken_for_swap`).

**Test.** `Items.WithAFewValuesThatBeatAreSwappedUnlessAFieldGoesOnBesideThem`. Its case of a well had no field, and so was this very mistake. It now has one.

**Cost.** A loop whose arrays all change, and all rest in every second or third step is refused, however few values change. It can call `calibrate`.

**Not covered.** A swapped plume beside a field that is updated in place, or is constant, looks like that well, until it has spread.
