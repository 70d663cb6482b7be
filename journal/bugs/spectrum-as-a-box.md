# A spectrum that was protected as a box came back shuffled

A model that tested 0.3 found both. Each run ended with code 0, over 1,300 times its tolerance. In `plain_spectrum_by_way_of_a_copy` the FFT was handed a work array, and sbx knew a spectrum only by its
address. In `plain_spectrum_other_machines` the same four ranks resumed on other machines, and sbx compared only the number of ranks.

**Fix.** A manifest lists a digest of which rank holds which wavenumbers, for each FFT. If a start's layout is not among them, `forward` and `backward` refuse a state that has a plain field
with a multiple of the spectrum's size on every rank.

A complex field on slabs has that size too, and must resume anywhere. So a field is exempt if it has the FFT's own grid and box, with any number of values for each node, unless its address is
given as the spectrum. So is one that the first transform takes as its field, since a program may flatten its slabs. A start on another layout saves 0 for it, so that steps which were taken before the first transform are not trusted later.

**Options that lost.** Planning the FFT as the store had it would resume such a run, but plans come before the restore. Refusing every run that calls `forward` would end sound split-step solvers.

**Tests.** `SpectrumAsABox.ResumesOnlyWhereTheRanksHoldTheSameWavenumbers` and `FieldOfASpectrumsSize.ResumesOnOtherBoxes`.

**Cost.** A run with an FFT writes manifests of format 4, with 8 bytes for each layout.

Fields that this took for the wrong kind are in [spectrum-known-by-its-values.md](spectrum-known-by-its-values.md).
