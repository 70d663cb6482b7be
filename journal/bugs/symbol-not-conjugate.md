# A symbol that makes real fields complex was accepted

A model that tested 0.3 found it: `any_not_conjugate`. `|k|^4 + i` on a real field was accepted, and long waves came out wrong by their whole size.

**Cause.** The largest mismatch between `any(k)` and `conj(any(-k))` was held against the symbol's largest value. A steep symbol hid its small modes.

**Fix.** Each mode may be off by 1e-6 of its own value, plus 1e-15 of the largest, which covers round-off at a symbol's zeros. Holding a mode against
its neighbours was considered, for symbols that cancel in `float`. It is not needed: rounding is symmetric in the sign, so such a symbol is conjugate to the bit.

**Test.** `Fft.HoldsEachModeOfASymbolToItsConjugate`, which also plans a symbol that cancels in `float`. **Cost.** None.
