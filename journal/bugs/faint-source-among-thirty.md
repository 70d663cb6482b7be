# A source of 1e-4 among 30 of one onset moved unseen

Found by a model tester, in `source_of_1e_4_among_30_moves_unseen`. 0.7 has it too. An `advance` had 30 sources in each of 20 onsets, and scaled one by 1e-4. That one was moved, and a finished run gave its old result with exit code 0, for four new places of six.

An onset's sum may move by 1e-5 of its norm, which grows with the root of its sources. The first 64 sources that share onsets are also fired alone, and an onset as loud as 64 nodes gets tiles. This one had neither.

Now, once the list of lone sources is full, every onset that is louder than the strongest node gets tiles. All six places are refused, also at 3e-5.
It costs such a program a test step for each of up to 32 groups in its first start, or two if their strengths differ, and the tiles in the store.

**A `step(n)` still missed one place of the six** (`faint_source_of_a_step_moves_unseen`). sbx cannot count its sources, so the same rule would give nearly every such solver 16 more test steps and tiles.
The sweep already sums each step in parts, but only wide sources had them stored, and a move within a cube of 8^3 nodes stayed in its part. Now every `step(n)` with a source stores them, and each node also falls into one of 16 more parts, with another weight.
Such a part may move by 1e-5 of the strongest node, and by what most others have. That takes no test step. It costs 256 bytes a step before packing, and an entry of the sweep's log has 336 bytes in place of 208.
A source near that limit can still pass by chance, if its weights cancel at both places.

Tests: `test_a_faint_source_shows_among_too_few_to_be_wide` and `test_a_faint_source_of_a_step_shows_wherever_it_moves`.
