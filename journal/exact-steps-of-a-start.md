# Fewer exact steps in a first start

Written by a model. It follows [a-start-at-scale.md](a-start-at-scale.md).

## The problem

These are sbx-wave's checks by FFTs, from the progress lines of two real runs. Each machine had one core, four ranks and 25 MB/s. The lines do not fall on the stages' ends, so the split is rough.

| Stage | At full price | Other calls, about | 128 machines, 864^3, s | 256 machines, 1404^3, s |
| --- | --- | --- | --- | --- |
| Replay, weights, the lowest rung | 1 | 7 | 12 | 29 |
| The upper rungs | 3 | 2 | 18 | 43 |
| The sources | 0; up to 2 | 23 | 9 | 52 |
| The signature's bits and marks | 7 | 7 | 35 | 99 |
| Local signature, energy, costs | 0 | 45 | 21 | 58 |
| Following an error; the listener, the proof and the reading | 1; 7 | 65 | 29 | 206, and some 20 more |
| All | 12; up to 20 | 150 | 124 | about 500 |

A step at full price took 5 s and 12 s. One that sent only zeros by the same route took 0.4 to 2 s, and 4 to 7 s. A step by the star took 0.4 s and 1 s.
Rank 0 of a small job started 486 collectives in the checks, and 323 before them.

**The wrong guess was that a constant field compresses to nothing.** It does on 864^3 and on the grids of the bill. On 104 x 130 x 117 the transform's round-off fills it,
and a trace of rank 0's bytes showed eight more calls at full price: the listener's six steps of the mean, and two energies of the sources' test. The 256 machines were slow at those very steps.

## The changes

Bytes are rank 0's on that small grid, with 16 ranks on four machines. A step at full price sends 980 kB. **No time was measured on real machines.**

| Change | Gain by itself |
| --- | --- |
| The mean takes rough steps first, as the shortest wave did. Exact ones follow unless it stops at once or drifts for the whole run | Six steps of 890 kB or more, to 1 kB |
| The sources' residuals get a rough energy first, which must be under half of the limit | Two energies of 880 kB are spared |
| In `float` the upper rungs take the star, with exact data and the same limit. Only exact steps can fail a solver | Three steps of 980 kB to 550. A larger mesh should gain more |
| The proof takes two rough energies, one ten times as fine. The exact one follows if they differ by 1%, or if the energy sends more than the state | 980 kB to 270 |
| A step that has been taken once is repeated with local exchanges. If those send only zeros, the result is the same | Some 14 steps by the exact route. An array that is sent costs one more local step |
| A step that is taken only for its uses goes by the star | Four such steps |
| The sources' ranges and onsets are broadcast | Three reductions of 256 kB, with 32,000 sources |

Eight steps at full price are left. The ladder and the proof alone took `python3 -m bench.bill` from 14.5 raw steps to 12.5.

For sbx-wave the rough mean gave the exact one's drift to three digits. For sbx-acoustic on 52^3, whose mean stands still, its squared rate read 6e-10 in place of 6e-20, which errs on the safe side.

## Round-off by the star

The ladder also measures a step's round-off. By the star its energy was 0.83 to 1.42 times the exact route's, on five layouts, where two sketches scatter by a quarter. In `double` the star's cut is 50 times the round-off, so that keeps exact rungs.

I first charged the larger of that and of the two routes' difference. The difference also holds the source's round-off and the bias. It read 1.74 times too high, and a run at a tolerance of 1e-4 sent 2,030 MB in place of 165.
Now the star's own is charged, and it sends 170. If the difference is over twice that, the rungs are taken again exactly.

## The marks by the star lost

Commit b32f56fa took five of an array's six marking steps by the star, and the twin exactly. These are over the tiles of four layouts each.

| | Allowed round-off, over the exact marks': median; most | Most of both allowances that a sound solver used |
| --- | --- | --- |
| By FFTs | 1.01 to 1.07; 1.27 | 0.39 |
| By transposes | 1.42 to 1.52; 2.35 | 0.52 |

So larger edits would pass. And those were a few thousand tiles: among five million, a sound resume might be refused.

## Not built

| Idea | Why not |
| --- | --- |
| Replay a step at another power of two from what it received | It needs hooks in all three paths of an exchange, and two states of memory. With a new seed for the signature's bits, a later shot would send 0.9 raw steps less |
| Take the marks later, or never under a fingerprint | A resume with other bits would be compared less closely, or refused |
