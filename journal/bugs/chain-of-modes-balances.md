# A chain of modes passed the balance

A model found it in a search, as `chain_of_modes_balances`. A model tester found a fault in my first fix, with `local_field_loses_the_balance`.

**How it showed.** Three modes fed each other in a row, and the run ended as `balanced` at 1.07 tolerances. With my first fix, a wave that filled little of its grid took a twin.

**Cause.** The last mode's gain goes with the one before it, which may be small by chance.

**Fix.** The balance [adds probes to the real state](../searching-the-twin.md#closing-the-chain), and bounds how their gains scatter.

**Test.** `test_a_chain_of_modes_that_balances_by_chance` in `tests/run/test_growing_mode.py`, and `test_a_wave_in_a_corner_of_its_grid_balances` in `tests/accuracy/test_history.py`.
