# Indices that follow the state got noise in a preloaded call

**How it showed.** A step sends each block's loudest node, as a real, in the same `MPI_Alltoall` as the field. The [survey](indices-beside-values.md) finds only values that are the same on every state,
so these went through the lossy coder. Under `block_tolerance` nothing else looks at the step, and the run ended with exit code 0.

**Cause.** sbx decided from test states which values are indices. No number of test states shows what a later state will send.

**Fix.** The real values decide, in each chunk of each step. The sender lists the chunk's whole numbers after the lossy payload, and the receiver writes them over what it has decoded (`exchange/coding/whole_numbers`).
The list is in the frame, so it takes no message and no vote. A chunk with none pays 4 bytes and one vectorized pass. If the frame would be longer than the raw values, those go.

A field has whole numbers too, and listing them all would end its compression. So:

| The chunk has | Listed |
| --- | --- |
| Up to 16 streaks of equal whole numbers, plus one for each 1,024 values | All of them, whatever they are |
| More, and under a 64th as many *coarse* values | All of them |
| More, and more coarse values | None |
| A few, beside more than a few zeros | All but the zeros |

A coarse value ends in .5, or is over 2^24 (2^53 in double). It is the control of the experiment: where a field's values are whole because the type has run out of digits, about as many end in .5, and no index does.
A float32 field of amplitude 2^10 to 2^30 then sends under 5% more than one of amplitude 1, in the test's chunks of 3,000 values.

Under a run's tolerance each zero counts, and under `block_tolerance` each streak of them. A state at rest is one streak, and the run's tests measure noise on just that state, so it must get its noise.

**What no program can tell apart.** A float32 field near 1e7 holds the value 9,000,001 by chance, and an index may be 9,000,001. Both calls then have the same arguments and the same bytes.
Keeping every such value exact is sending the field raw. The same holds for an index of 0 among a field's many scattered zeros. The manual states these two limits, and the declaration that ends them: send indices as integers.

| Not chosen | Why |
| --- | --- |
| A second all-to-all for the whole numbers, after the call's vote | One float32 in 10^7 of amplitude 1 is whole, so a large sound job would pay for it in every step |
| Mark the calls that have whole numbers in the survey | An index may be 0 on all test states, and a loud float32 probe is whole by chance |
| Judge chance by the values' sizes | Differences of large floats are whole numbers at any size |

Test noise, which only prices a use, still falls on indices. That can raise a price or fail a check, and so make a run exact, but changes no result.

**Tests.** `Takeover.IndicesThatFollowTheStateArriveWholeBesideALossyField` and `Takeover.AFieldSoLargeThatItsValuesAreWholeShrinksAsASmallOneDoes`.
