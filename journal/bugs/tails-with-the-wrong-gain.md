# A block arrived at 1,111 times its declared bound

Scripts: `round_off_before_a_wavelets_onset`, `blocks_over_their_bound_after_an_onset` and `loud_impulse_after_a_faint_wave`. Found by models that tested 0.5 (noise, engine).

**How it showed.** A wavelet had round-off before its onset, or an impulse followed a far fainter wave. Runs ended with exit code 0 at 2.1 tolerances, and once at 299.

**Cause.** When the noise jumps, a group turns faint but keeps its high level. It then went by chance, rounded with a larger gain, while its tails were sliced with the lattice's gain.
Apart from that, the decoder adds the tails first, so a small negative point is rounded at their size. The bound left that out, and was passed by 0.5%.

**Fix.** The tails are sliced with the gain that rounded the group, and the bound counts their size. Neither costs anything.

**Test.** `EveryBlock.*` in `coders_test` drives both ends through silence, onsets, jumps of 1e9, raw frames, withdrawn pieces and new draws. It fails with either fix taken out.
Once, 6,000 stories of each of its six kinds were run, and all passed.
