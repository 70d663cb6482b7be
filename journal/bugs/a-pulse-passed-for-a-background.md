# A moved pulse passed for a background's round-off

**Found by** the project's own `Witness.ShowsAMovedPulseOnABackground`, after the fix of `uniform_start_is_refused_on_other_ranks`. No release has it.

**Cause.** That fix takes out of each tile's mark what a shift of the whole array explains. In an array of one tile, a shift explains any change.

**Fix.** Such an array gets no allowance. That refuses a sound resume of so small an array (`small_uniform_start_is_refused_on_other_ranks`), which is the lesser bug. [A tile's parts](pulse-on-a-gradient.md) have since told the two apart.
