# `sbx-wave` was refused its own energies on fewer ranks

Script: `wave_refuses_its_own_energies`, found by a model that tested 0.5 (older).

**How it showed.** A resume on fewer ranks gave 64, and said that the load of `energies` keeps only the last share. One saved rank had an empty box, or the source had not fired.

**Cause.** A load counted as replacing if the item then equalled the share that it was given. That also holds for a sum whose earlier term spells zero in other bytes than it began with.

**Fix.** The item is first given the bytes that it began with, whatever their size. Those add nothing, so only a load that replaces changes it.

**Test.** `test_ranks_that_had_no_energy_hand_their_shares_over`.

**Cost.** One more call of `load` for each further share.
