# Exact energies differ in their last digits

Script: `exact_energies_have_other_bits`, found by a model that checked the promises under faults (ledger3).

**How it showed.** With compression off, energy.csv differs by 6e-15 between 2 and 3 ranks.

**Cause, by reading.** The ranks' shares are rounded before they are added.

**Open.** No fix has been tried.
