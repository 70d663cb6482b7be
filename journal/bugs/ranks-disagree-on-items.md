# Ranks that listed their items differently got each other's fields

A model that tested 0.3 found both. In `ranks_protect_in_other_orders` a loop over a Python set gave each rank another order. A restart swapped
two fields on one rank, and the run ended with code 0, 671 times over its tolerance. In `empty_rank_names_the_type` rank 0's empty array was
float64 and the others' float32. Every save was listed with rank 0's type, and no start could load one.

**Cause.** A manifest has one list of items, rank 0's, and each piece had its own rank's order. Only the count was compared.
`protect` also made reductions and messages, which paired one rank's `p` with another's `q`.

**Fix.** `protect` is no longer collective. At the restore, `agree_on_items` compares every rank's items with rank 0's, and puts them in that order. Bounds, zero
weights and the routes of spectra are then agreed by name. `keep` and the parts of a series make the same comparison.

**Options that lost.** Refusing another order would refuse a sound job, since the manual matches by name. Sorting by name would change the order in which `Bytes`
are loaded. Letting an empty rank take the others' type would still leave it with another precision and, for complex data, another grid in the checks.

**Tests.** `Items.ComeBackByNameWhateverOrderEachRankProtectsThemIn` and `Items.OfAnotherTypeOrNameOnOneRankAreRefusedBeforeTheFirstStep`.

**Cost.** A communicator for each run, and a broadcast and a reduction for each kept array and part of a series. A piece does not name its sections,
so a store that 0.3 wrote in mixed orders cannot be told from a sound one.
