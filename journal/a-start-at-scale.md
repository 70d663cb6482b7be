# What a start costs, and what was cut

Written by a model. It follows [certificates.md](certificates.md) and [a-cheaper-first-start.md](a-cheaper-first-start.md).

## The problem

On 32 one-core machines, 132 to 157 s passed before the first step. By that run's progress lines, a step at full price took 4 to 5 s there, and a local one under 0.5 s.
So the 18 steps and energies at full price were over half of the start.

I counted rank 0's calls, bytes, collectives and CPU time by check, with a preloaded wrapper of MPI and a scratch hook in `Trial`. The run is `bench.scaling box --shots signed 2 2 2` on 4 ranks and machines, with `compress = "always"`.

| A first start | Before | After |
| --- | --- | --- |
| Bytes, in raw steps | 20.1 | 12.6 |
| Steps with real exchanges; local steps; energies | 103; 39; 24 | 95; 41; 23 |
| Collectives of the checks; before them | 496 to 510; 267 | 494; 277 |
| CPU seconds in the solver's calls; between them | 5.9; 2.3, and 5.0; 1.7 | 5.9; 2.1 |

The host's load was 40 to 110, and other changes landed between the two columns. **No gain in CPU time or in collectives is shown.** The profile is flat: the exchanges' copies are a fifth, and no pass of the checks is over 3%.

## The changes

`python3 -m bench.bill` fell from 22.8 to **14.5** raw steps for a first start, and from 4.5 to **3.1** for a later shot with other sources and receivers. The targets were 15 and 3. The bill checks no answer.

| Change | Gain by itself, in raw steps |
| --- | --- |
| [Marks by colours](marks-by-colours.md) | 9.1 to 5.5, and 8 steps fewer |
| Rough steps and energies go by the star | 0.26 to 0.09 each, also in looks and restarts |
| The proof of the prices takes its steps at 1e-3, if a local step from rest sends only zeros. Its energy stays exact, and exact steps follow if it fails | 0.7, for one local step |
| Other receivers hear the first shot's very error | Three rough energies of a later shot |
| The energy of white noise comes from the arrays' weights | One rough energy |
| A run with checkpoints off takes no local signature | 20 calls, by the trace of a run that has them |
| A judged run on other ranks is priced only if it takes a second pass | 131 test steps to 26, for a shot of 18^3 |
| The passes over the state are compiled for AVX2 too | Not told from the host's noise |

The star does not move the prices. On one period for 600 steps, the run sent 177.78 MB with it and 177.80 without by transposes, and 161.69 and 161.72 by FFT. Its traces were 1.2e-5 off in all four.

## The searches

Surveys 440 to 499 passed before the change to the proof, and 500 to 619 after it. That is far short of 2,000. Seeds 518 and 532 first showed [a false alarm](sum-of-steps.md#a-wrong-guess).
Seeds 100 to 319 of `resume_search_test` passed.

Those two seeds also show a limit of the ladder. In float32 it let by a push in one cell of 3e-4 of the source, probably since the lowest rung is under that push's threshold and the next drowns it. Both results kept their tolerance.

## Not built

| Idea | Estimate, or why not |
| --- | --- |
| Replay a real step at another power of two: give each rank what it received, scaled, and check that it sends the scaled bits | It would be the real step, with no traffic. The ladder and the signature's bits could then share one step in place of five, and a later shot would take one in place of two. It needs a record of all that a step receives, which is two states or more |
| Take the ladder's top rung at the signature's size | One step fewer, but a bounded term that only the top rung sees would drown |
| A rough energy in the proof | 0.8 fewer. It is the one energy that shows whether rough ones can be trusted |
| Take the local signature's 13 steps of linearity only at a stop | 8% of the calls. A resume after a crash would take the full checks |
