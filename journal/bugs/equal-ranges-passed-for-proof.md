# Equal ranges passed for proof

On other boxes, an input with no known order was compared only by the ranges of its values. An edit of some cells' friction, within the range of the others, resumed with the old steps.

Equal ranges now leave the input unproven. A linear step that never changes and sums nothing goes on, since its probes see the edit. Any other asks for a fingerprint.
Two more exact tests keep common cases going: the ranks' lists in a row, which are the same on any slabs, and the start of a shared table that has grown.

A sum that no order changes was not built. It would miss two cells that have swapped their values.
