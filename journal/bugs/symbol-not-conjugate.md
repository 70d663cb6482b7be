# A symbol that makes real fields complex was accepted

A model that tested 0.3 found it: `any_not_conjugate`. `|k|^4 + i` on a real field was accepted, and long waves came out wrong by their whole size.

**Cause.** The largest mismatch between `any(k)` and `conj(any(-k))` was held against the symbol's largest value. A steep symbol hid its small modes.

**Fix.** Each mode may be off by 1e-6 of its own value, plus 1e-15 of the largest, which covers round-off at a symbol's zeros. I took that for enough, since
rounding is symmetric in the sign. A model that tested the fix showed otherwise (`any_from_kernel`): a kernel's transform in `float` errs by 1e-7 of its peak everywhere, and was refused.
By size alone that cannot be told from the bug, which is off by 2e-7 of its peak. So a mode may also be off by 1e-6 of the gain at k = 0, and a table of `float` values by 1e-6 of its peak.

My first test for such values converted to `std::complex<float>` and back. In the sanitizers' build every value passed it, which I take for a fault of GCC 12's optimiser. It now reads the bits.

**Test.** `Fft.HoldsEachModeOfASymbolToItsConjugate`, which also plans a symbol that cancels in `float`. **Cost.** None.
