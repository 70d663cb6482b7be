# A grid of one plane gave other bits on one rank than on two

Script: `flat_grid_has_other_bits`. Found by a model that tested 0.5 (engine).

**How it showed.** On a grid of [1, 60, 50], half the values of an exact gradient differed, by 3e-16.

**Cause.** Such a grid can only be cut along y, which swaps the axes. One rank did not swap them, and so multiplied the symbol's factors in another order.

**Fix.** The axes of such a grid are swapped on any number of ranks. It costs nothing.

**Test.** `Fft.GivesTheBitsOfOneRank`.
