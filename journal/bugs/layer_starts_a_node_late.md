# A layer started one node below its depth

A model that tested 0.3 found it. Script: `layer_starts_a_node_late`.

**How it showed.** At a spacing of 0.3 m, layers at 0.9, 1.8 and 3.6 m began at nodes 4, 7 and 13.

**Cause.** In binary, 3 x 0.3 is just under 0.9.

**Fix.** A node's depth is raised by one part in 10^12 for the comparison.

**Test.** `LayeredModel.ALayerStartsAtTheNodeOfItsDepthDespiteRoundOff`.

**Cost.** Such a model has a new fingerprint, so its stores do not resume. They hold the steps of another model.
