# A result of three machines never got its third copy from a repair

A model tester wrote `shot_that_ended_on_three_machines_stays_short`. A shot ended while one of four machines was away. Later jobs on all four repaired it to two copies, and `sbx verify` gave 0, though two of the six pairs of machines could take it. 0.7 passes.

**Cause.** `Quotas::of` asked how many machines had saved the result, and not how many there are.

**Fix.** `Quotas` takes the present count too, from repairs, restores and `sbx verify`.

**Test.** `test_a_result_of_three_machines_gets_its_third_copies_from_a_repair`.
