# Each copy of a folder spent half of a field's own bound again

Script: `copies_spend_own_bound_again`. Found by a model that tested 0.5 (ledgerload).

**How it showed.** Six jobs each went on in a copy of the last one's folder. A summed field ended at 1.8 times its `absolute` bound, with exit code 0.

**Cause.** Start number `n` takes `1 / ((n + 1)(n + 2))` of the bound, and `n` came from the store's roster. A copy gets a roster of its own, which counts from 0.

**Fix.** The ledger holds the count, so it travels with the values. A store of 0.5 has none, and goes by its roster, or 1 if that is higher.

**Test.** `test_copies_of_a_folder_do_not_spend_the_bound_again`.
