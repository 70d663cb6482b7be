# A narrow radial filter was taken for a constant

Two models that tested 0.3 found it: `shell_filter` and `radial_shell_lost`. A `radial` that keeps one shell of a 64^3 box gave zeros, even with
compression off, and its complement removed nothing.

**Cause.** A symbol counted as smooth if a polynomial followed it at about 1,000 evenly spaced sizes of k. A comment said that no filter could hide
between them. That holds on a line, but in 3D the sizes of k lie only `least_k^2 / 2k` apart.

**Fix.** The samples now only propose a polynomial. It is then held against the symbol at each wavenumber of one octant of the grid, which has
every size, by the arithmetic that a table would use. The ranks share those out and agree on the outcome. The number of samples no longer follows the grid.

More samples were the other option. They would need the square of the side, and would still miss a filter that tests for equality.
The check allows four times the fit's error. Without slack, a sound k-space symbol that just passes its samples could fail between them, and lose its edge modes.

**Test.** `Fft.KeepsAFilterForOneShell`. **Cost.** Planning calls `radial` once for every eight nodes of a rank. Steps are unchanged.
