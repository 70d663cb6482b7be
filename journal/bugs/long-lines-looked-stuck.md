# Planning a long line was taken for a stall, or took hours

A model that tested 0.3 found both. In `long_line_taken_for_stall` the launcher killed a line of 32,768 nodes five times and gave up. In `fft_long_side` a side of 2^20 would have been planned for about ten hours.

**Cause.** The search for edge modes reads every entry of a block's coupling to its line, and gave no sign of life.

**Fix.** Its three long loops now give one for each column. An FFT operator whose line between machines has over 65,536 points, which is also the derivatives' limit, has no edge modes, and compresses whole blocks.

**Not done.** The time is still the square of the line, up to minutes. Sampling the far columns would assume that a symbol has no feature far from the block, which a large shift breaks. Products by FFT would change the modes' bits.
Neither was tried. At 2^20 the modes' matrices alone would take over a gigabyte.

**Tests.** `EdgeModes.AreFoundWithSignsOfLife` and `Fft.PlansNoEdgeModesOnAVeryLongLine`.
