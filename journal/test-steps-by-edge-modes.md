# Test steps that send edge modes, and a start with four whole steps

Written by a model. The code is in `src/spectral/fft/star`, `src/codec/strip/rounded.cpp` and `src/verify/colour_marks.cpp`.

## The problem

On 128 machines 149 s passed before the first step. A test step by whole blocks took 5 s there, and a lossy step 0.4 s. Each look, sum and save also took steps by the star with exact data, at 0.35 of a raw step.

I logged each call of the solver on rank 0, with its bytes and its callers. The job was `sbx-wave` by FFTs on 192 x 192 x 64 cells and 2 x 2 machines, with 512 sources. A whole step sends 4,440 kB there.

| Part of a first start | Whole steps before | Now |
| --- | --- | --- |
| The lowest rung | 1 | 1 |
| The receivers' readings | 1 | 0 |
| The signature's bits | 1 | 1 |
| The marks | 6 | 2, and 5 by the star |

The floor is one whole step, since only that has the same bits on any boxes.

## Each change, and why it detects no less

| Change | Gain by itself | Why it is sound |
| --- | --- | --- |
| In a test step, an owner sends its block's edge modes in place of the block | A step by the star, 0.35 of a raw step to 0.11. With the next row | A hub uses nothing else of a block. It makes the block's test noise itself, and adds the modes of that. `fft_test` finds the same noise to 2%. A real step never goes this way |
| Those floats are rounded to 2^-24 of their piece's rms | In the row above. Double stays lossless, and gains only a fifth | The cosines have rounded by more. There is no dither, so bits repeat, and twice the values give twice the result |
| The readings come from the lowest rung also if a receiver hears a source | One whole step, and one of zeros | They are the same samples, less the source's. If those are over 64 times the probe's, the two steps are taken as before |
| Four of the marks' five colours go by the star | 26.6 MB to 11.4 | See below |
| The deposits of a linear step with no outputs go by the star | For `examples/elastic`, 13.8 MB to about 4 | They are compared to 5e-4, by exact steps |
| Prices that were put off also take the star's bits | Three whole steps at that solver's first save | The step by whole blocks has just been compared |
| A resume fires no source alone if each step's sum has the store's digits | Up to 64 local steps, 1.9 s on this grid | The sum must agree to a quarter of what its faintest source may differ by |
| A save fires the sources with local exchanges first | One step of zeros by whole blocks at each save of a run with no fingerprint. Such a step took 0.4 to 2 s on 128 machines | If they send only zeros, the result is the same. If not, a real step follows |
| The ladder's certificate is gone | Four local steps in a first shot, and about 180 lines | A later shot takes the three rungs again, so it detects more. By the star that replaces eight local steps. **Plain plans pay three raw steps** |

`python3 -m bench.bill --side 128` gives raw steps, with the answers checked. Each row is one run, and the last has other changes of 0.7 too, such as cheaper sums. The host was too busy for seconds to mean anything.

| | First start | Looks, saves, end | Later shot | Spare | Resume | No spare |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 16.0 | 30.9 | 3.3 | 1.3 | 1.2 | 8.1 |
| A prototype of the first two rows | 12.0 | 18.9 | 3.3 | 1.0 | 0.8 | 5.4 |
| Now | 9.6 | 21.1 | 4.0 | 1.0 | 0.7 | 5.9 |

A later shot pays for its rungs.

**On 128 real machines the target of 60 s is missed.** In one run the first step came at 162 s, where 0.6 had taken 149 on other machines. The checks were 118 s of a profiled start, as they were for 0.6.
My guess was that whole blocks were most of that. But the four that are left take about 20 s, and the rest is many cheap calls at 0.3 to 1.5 s each, with four ranks on a core.

| Part | s | What might cut it |
| --- | --- | --- |
| The signature's bits and marks | 28 | Three of its steps are whole |
| Following an error, the listener and the proof | 20 | Some 55 lossy steps, whose length is what detects a rise |
| 64 sources alone, which 0.6 did not fire | 19 | Over half is transforms of zeros in local steps. An operator could skip those, if it still noted its uses |
| The ladder | 12 | |
| The energy, the costs and the keys | 12 | |
| The amplitudes' other tests | 10 | Transforms of zeros again |
| The local signature | 6 | |
| Replay and the weights | 5 | |

## The marks by the star, again

[They lost once](exact-steps-of-a-start.md#the-marks-by-the-star-lost), since they allowed for the star's round-off and so let larger edits pass. The allowance now comes from the first colour and its twin, both exact, as it always did.
One more step takes that twin by the star. The other four colours follow it only if, in every array, it is at most twice as far from the exact step in squares as the exact twin was, and if it sent under half the bytes.
The ratio was 1.2 for `sbx-wave` and 1.9 for a small sheet, and 4 x 4 machines passed too. A resume takes exact steps, as before.

One cell of a float32 `Basin` of 96 x 96 by FFTs was edited before a resume that rounded otherwise. These many of 12 were refused. No sound resume was.

| The cell's stiffness | Edit | Exact marks | By the star, with its own twin | **With the exact twin** |
| --- | --- | --- | --- | --- |
| As the rest | 1e-4; 2e-4; 4e-4 | 1; 11; 12 | 1; 8; 12 | 1; 11; 12 |
| 1e-2 of that | 3e-4; 6e-4; 1.2e-3 | 1; 9; 12 | 0; 7; 12 | 1; 9; 12 |
| 1e-4 | 1e-3; 2e-3; 4e-3 | 1; 10; 12 | 1; 7; 12 | 1; 11; 12 |

All three refuse a change of 3.6e-7 to every cell, and pass 2.4e-7.

**Wrong guesses.** The middle design needs only one whole step. I meant to work the exact route's round-off out from the star's twin and the two routes' distance. But a rounded constant cancels in each route's own twin, and not between the routes. So the distance hid that the star rounds more.
My first table showed no difference at all, since the second run had found the first one's certificate in memory.

The elastic solver gains little from this. A probe of one array leaves most of its exchanges at 0, and the star then sends as much as exact blocks. Its first array shows that, and the others stay exact.

## What lost, or was not built

| Idea | Why |
| --- | --- |
| No marks once the inputs are declared | A resume with other bits would then miss an edit to an undeclared number, or refuse every rebuild and every spare with another CPU |
| No marks in a lossy run that saves nothing | Its end needs them to tell a sum in another order from an edit. Without them, such a solver would start over exactly |
| Marks with a stand-in for the operator, which sends nothing | Not built. Local steps [have missed edits before](bugs/resume-by-local-steps-alone.md), and the symbol would need marks of its own |
| No source alone in a first start | The last digits of the step's sum would [serve on the same CPU](arrays-without-energy.md#stores-that-06-began). On another, a faint source would get a sound restart refused |
| Leaving out the arrays that hear nothing of a probe | Built, with the same bits. The elastic solver's start took 12.1 and 12.2 s of CPU, against 12.0 and 12.6. Its marks are 198 steps for 33 arrays, and most probes reach every array with energy |
| One step for all colours of an array that acts only at its own node | It would spare that solver 45 of 271 steps. But a coupling at one node, as at the end of a rod, would give other marks than an older store has |
| A look with no whole blocks | A prototype sent 0.3 raw steps in place of 1.1. Beside a stiff block it read round-off 3 times too low, and nothing else compares the two routes on the real state. A run of 50,000 steps has seven looks, so they are not in its p99. In a run of 400 they are |
| One test for looks and sums | A bias that follows the waves cancels in a sum, and builds up in the run. A look cannot see a flip |
| Spreading the tests over later steps | They use the solver's own arrays, so each part would park the state again |
| Prices in closed form | They depend on the client's medium, and now send under one raw step |
| Deleting the local signature, the carried prices or the passed stages | They are about 620 lines. The first makes a restart warm, and the last lets a start outlast a lost machine |
