# The sum of the steps broke the promise on memory

Found by a model that tested [the sum of every step](../summing-every-step.md). Script: `sum_passes_the_memory_promise`.

**How it showed.** A Python leapfrog on 128^3 nodes with lossless saves took 1.7 to 1.8 times an uncompressed run's memory, where 1.5 is promised and 0.5 took 1.34. With a filter and memory variables it took 1.75 to 1.9, and 0.5 took 1.57.

The peak was read at each call of the step. Five peaks were nearly equal, so each fix alone gained little.

| Cause | Fix |
| --- | --- |
| The sum took 5 bytes a value | Whole multiples of a quantum that the budget sets, usually 3 bytes |
| A filter's steps had a second such sum | They are few, so theirs stays coded. A sum ends after 16 of them, as each rounds it to the state's type |
| The check held two more | One is coded, and the other is scaled in place |
| A save within a twin or an audit held the test state twice beside the real state's piece, as in 0.5 | Bytes are packed before the arrays are coded, and the test state is parked array by array |
| The histories were left too much: a lossless piece is nearly a whole state, a coded state 12 bits a value, and 8 MB are in flight | Those are set aside |

Eight slabs for each coded array, in place of four, gained nothing. Waiting until a piece has been stored was not built, since saves must not wait for a slow disk.

**Test.** `test_the_sums_of_a_solver_with_a_filter_take_under_two_states`.

**Cost.** Small ranks with lossless saves have little left for histories. In 140 steps with their checks, the plain solver sends 12.8 times fewer bytes than raw, where 0.5 sent 14.5. Before [the cap's fix](standing-wave-passed-the-cap.md) that was 6.9.

**Now.** The script takes 1.41 and 1.44 times raw's memory in two runs, with its saves within a twin. The plain solver takes 1.39. `sbx-wave` with lossless saves takes 1.28. A save within an audit was not measured.

The test state's new parking first forgot that constants have no copy, and threw. `search_test` showed that.
