# A grid of one plane gave other bits on one rank than on two

Script: `flat_grid_has_other_bits`. Found by a model that tested 0.5 (engine).

**How it showed.** On a grid of [1, 60, 50], half the values of an exact gradient differed, by 3e-16.

**Cause.** Such a grid can only be cut along y, which swaps the axes. One rank did not swap them, and so multiplied the symbol's factors in another order.

**Fix.** Several ranks multiply them in the order of one. That takes one more product for each value of such a grid, which was not timed.
Swapping the axes on one rank too was simpler, but changed the order of a spectrum that a store may hold.

**Test.** `Fft.GivesTheBitsOfOneRank`.
