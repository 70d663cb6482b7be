# Exact energies differ in their last digits

Script: `exact_energies_have_other_bits`, found by a model that checked the promises under faults (ledger3).

**How it showed.** With compression off, energy.csv differs by 6e-15 between 2 and 3 ranks.

**Cause.** Each rank rounded the sum over its own nodes, and the root added those.

**Fix.** With `compress` off or lossless, a row's step adds each node's energy to an `ExactSum`. The root keeps the total as its share, so the stored format is the same.
Sums of whole lines would be cheaper, but bricks cut those. Rows that an earlier release stored keep their digits.

**Test.** `test_exact_energies_have_the_same_bits_on_any_boxes`.

**Cost.** One scalar pass over the nodes and one reduction, in every 50th step of an exact run.
