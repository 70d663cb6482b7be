# New ranks kept terms that the saved shares held already

A model that tested 0.5 (connectors) found `share_counted_twice_on_more_ranks`, 18.5% off. One that tested a trial fix found `load_of_nothing_adds_share_again`, and `new_ranks_generator_is_zeroed` in that fix.

**Cause.** A new rank loads nothing, and so kept its own term of step 0. C and Fortran have no `clear`.

**Fix.** A sum and a random generator look alike: both begin with other bytes on each rank, and both were called a `share`. One needs zeros on a new rank, and the other is ruined by them.
So that resume is refused until there is a `clear`, or `per_rank` is `sum` or `own`. Nothing is asked if the new rank holds zeros, or what every rank begins with, such as the infinity of a minimum.

The trial fix zeroed all plain memory, which stopped the generator. It also gave a C++ `load` no bytes, which one of a fixed size read past. Now only an item that was saved empty is given none.

**Test.** `tests/run/test_dealt_shares.py`: the two tests of new ranks. **Cost.** One declaration, as an upgrade step. The first script passes with `SBX_PER_RANK_SUM`.
