# A level that needs no proof

**The problem.** A solver with a PML took 3,626 test steps for 1,200 real ones, and so finished only 1.9 times as soon as raw. A nonlinear solver had only `block_tolerance`, which cannot use the star, and whose 1e-4 a block became 6e-3 in 500 steps.

**The idea.** A float32 transform already adds white noise of 1.4 to 1.9 x 2^-24, times its input's rms and its rms gain. On the star only the edge modes reach the result, so only they need so many bits, and the bulk can stay at its cap of 2e-4.
Noise of that size needs no knowledge of the solver. It bounds each operator and not the run, so it is an option, and `auto` never takes it.

## The level

A prototype measured these. A level is the added noise over the transform's own.

| | Default | 0.6 | 1.3 | 2.5 |
| --- | --- | --- | --- | --- |
| `sbx-wave` at 192^3 by `fft`, times fewer bytes | 61 | 46 | 49 | 53 |
| By `fft_edges` | 168 | 101 | 116 | 134 |
| State's error against float64, over the raw run's | | 1.2 | 1.6 to 1.8 | |
| A trace in a shadow, likewise | | 1.5 to 2.2 | 2.9 to 4.0 | |

Twice the noise saves under a tenth of the bytes, so I took 0.6, which is `kRoundOffNoise` = 2^-24.
Plain plans lost: they shrank 1.0 times at 0.6 and 2.5 at 1.3, since every value then needs all its bits. Double shrank 3.6 times. Both stay exact.

## Sharing it among the legs

`star/levels` gives half of a term's variance to the legs out and half to those that return, and within each the same harm to every mode. It counts only the modes that cross machines.
The prototype took half the largest gain for the rms gain, and had no level for corners. Sampling the symbol gives the true rms gain, which is far lower for a smoothing operator.

**A wrong guess.** I trusted that the corners' second leg was scaled so that noise does the same harm in any mode. On 2 x 2 blocks it was. On 8 x 1, the k-space gradient had **33** units of error, against 2.3 raw.
Turning on one leg's noise at a time found it. `Model::harms` looked only at neighbours, but a weak mode that is trimmed between neighbours still reaches far blocks through the moments. It now counts all blocks, and the error is 2.5.
Default runs were never wrong by this, since they measure each leg's price.

**A second one.** I took the term's largest gain as a bound on what a projected mode passes on. For a Laplacian's lines that is three times too high, and for a corner it can be far too low.
A corner's modes come times the strengths of both profiles, but 1 - e |k|^4 weighs their product by e, and not by e^2. With e = 1e-3 the error was **15.6** units against 3.0 raw. Each kind of mode now has its own gain, and it is 3.7.

Errors against float64, in units of 2^-24 x the input's rms x the rms gain (`tests/run/round_off_operators.py`, 2 x 2 blocks of 48):

| Operator | Raw | At round-off |
| --- | --- | --- |
| `Fft`, Laplacian | 1.72 | 1.84 |
| k-space gradient; divergence | 2.31; 1.65 | 2.55; 2.03 |
| `Derivatives`, second; by edges | 0.83 | 1.76; 1.44 |
| `Derivatives`, gradient; by edges | 1.41 | 2.56; 2.11 |

The star alone, with no noise, gives 1.69 and 2.42 for the last two rows, since it transforms along all three axes. So the promise is stated against a 3D FFT, and not against the transposes.

The edge route sends planes in the unit of the result, so each rank gives them the noise of its own box's norm. Summed over ranks that is the same, and takes no message.
I did not do that for the star. A hub whose own block is quiet would send loud modes with next to no noise, and the cap on a block needs the sum anyway.

## Eight corrected modes

With noise so low, the modes that are not corrected limit the bulk, long before its cap does. So at round-off the strip codec corrects four pairs in place of two.
By itself that raised the ratio of 900 steps at 192 x 192 x 32 from 25.5 to 33.9. The number of pairs is a parameter of the kernels, so default runs keep their bits and their speed.

## What it is built on

It is `block_tolerance`'s mechanism. The record holds it as the lowest block tolerance there is, so no format changed, and the readers' warning came for free. A plan that has a *level* takes that in place of a share of its block.
A `block_tolerance` after round-off is refused, and not taken again: the record keeps only the loosest, so it would forget the round-off steps while the futile pass went on.

## Checkpoints, with no test steps

The default measures the unit of the arrays' weights, and what a rounding does to later steps, on test states. Here the error is held against the arrays' own norm, whose lower bound the codec has, so the unit drops out.
Each save rounds a copy, takes the solver's energy of that, and is lossless if it has moved by 0.1%. That costs one more coding and one energy.
I did not take the energy of the *difference*, which would be a sharper test: a nonlinear solver may abort on such a state.

## The watch

`JumpTest` needs a replay to clear a solver that jumps by itself, and a replay is a test step. Without one a false alarm costs a restart, so only large jumps count: 0.1% of the highest energy with a net input.
With none, a sloppy energy may swing by its whole size, so the jump must be three times the highest, in steps whose sources are under 1e-6 of their own loudest. A `step(n)` hides its sources, and is then not watched.
An energy that exchanges data is read only at saves, since one such reading sends as much as many steps.

## Whole runs

The manual has the figures. Over 50,000 steps the state was 1.08 times as far from float64 as the raw run by `fft`, and 0.96 times by `edges`. Before the lines got their true gain, it was 1.06 by `fft` and 1.03 by `transposes`.
The shadow was measured before that too. I could not repeat the prototype's factors of 2 to 3 there, and the manual keeps them as the worst that was seen.

The elastic solver by transposes missed 8 times raw in two of three runs: 8.1, 7.7 and 7.8 against raw's 529 s, of which 137 are raw's own checks. Against the other 392 s it is 5.8 to 6.0.
Its 0.47 MB a step take 19 ms on the link, but a step took 47 to 50 ms on cores that were shared with other work. A profile was flat: the solver 19%, and no kernel of sbx's over 5%.
By edges it shrank 16 times over the whole run, where the prototype's late steps shrank 37 times. I have not traced that.

That profile had 2.2% in checksums. A run with no test steps hashed its whole state in every step, to see swapped buffers. Where a step has changed 24 of an array's 512 samples, they decide alone whether it or the next step has rested, so the hash is now skipped there.
The gain was too small to show in that solver's time.

## The shortest waves

A tester's checkerboard had 3.3 times the FFT's error, and we took the level to be too high for it. **It is not the level.** With the noise of every leg cut a hundredfold, the error was 7.37 in place of 7.40, and a cut a hundred times finer changed nothing.

| Input of a Laplacian, in 2^-24 x its rms x the rms gain | FFT | At round-off | With no noise |
| --- | --- | --- | --- |
| Long waves | 1.50 | 1.75 | 1.57 |
| White | 2.82 | 3.64 | 3.56 |
| A checkerboard whose size varies slowly by 30% | 7.63 | 7.06 | 7.00 |
| The checkerboard, with 0.1% of long waves | 2.21 | 7.40 | 7.37 |
| The checkerboard alone | 1.31 | 7.20 | |

The result's rms is 2.7 of those units there, and both routes round it by about 2.7 x 2^-24. But an FFT adds and subtracts a pure tone of period 2 exactly, so it is lucky on just that input, as it is on a constant. No other order of sums can match that, with any level.

| Option | Why not |
| --- | --- |
| Whole blocks wherever the result is large beside the input | It ends a sound program's compression, takes one more sum in each use, and misses a checkerboard along one axis |
| Take the eight such modes out, and treat them exactly | A pass and a sum in each use. An FFT is lucky on other pure tones too: one had 2.4 against 7.75 |
| **State the bound against what an FFT has on noise** | Chosen |

So the promise was ill put, and **I changed its words,** not the code. Its unit is now the larger of the result's rms and the input's rms times the rms gain. An FFT has 2.9 x 2^-24 of that on white noise.
Eleven operators had at most 4.5 on white, short and checkered fields, and a test holds them to twice the FFT's.

### Against the same input

The first wording, twice the uncompressed error on the same input, was measured again on 2 x 2 blocks of 48. These are the worst ratios.

| Operators | Long waves | White | Short waves | A checkerboard with 0.1% of white |
| --- | --- | --- | --- | --- |
| Seven of `Fft` | 1.35 | 1.30 | 1.73 | 1.67 |
| `Derivatives` by edges | 1.77 | 1.51 | 1.64 | 1.76 |
| `Derivatives` by transposes | **2.14** | **2.66** | **3.02** | **2.73** |

So it holds for the first two rows, and a test now keeps it. In the last, the star transforms along three axes where the transposes take one at a time, and has 2.04 times their error with no noise at all. Only whole lines would mend that, and they shrink by nothing at this level.
Nor can it hold on every input. Where an FFT is exact, twice its error is 0, and only the same sums in the same order give that. The manual states both.

Since 0.8, `Derivatives` goes by edges at this level wherever its boxes allow, which mends the last row. On white noise it went from 2.76 to 1.40 times the uncompressed error, and on 2 x 32 planes it sends half the bytes.
At first that included `first`, whose taps fall only as one over the distance. A model tester found 7.4 x 2^-24 by edges on 512 planes, against the star's 4.2. [The next section](#a-first-derivative) has the cause.
Of 60 pairs of an operator and a field that lies at a cut or is white, on blocks of 16 to 64 planes, two were still over twice, with 2.06 and 2.26. Half the level would lower that, but took a test's ratio from over 4 to 3.65.

## A first derivative

**The problem.** On a field that mostly alternates from plane to plane, `first` had 12 units of error where 6 are promised, and 1.3 uncompressed. On white noise it had twice the uncompressed error, and the manual had been widened to three times.

**The cause.** Its gain jumps from pi to minus pi at Nyquist, so its taps fall only as one over the distance. A block's own share of a checker is large, and the edge modes must cancel all of it.
So every rounding of a mode is an error of the whole block. The error's spectrum showed that: up to half of it lay in the three highest wavenumbers.

These are the errors of five lossy steps on two machines, in 2^-24 times the input's rms and the rms gain.

| Route | Checker, 48 planes | Checker, 512 | White, 512 |
| --- | --- | --- | --- |
| Uncompressed, `Derivatives`; `Fft` | 1.0; 2.0 | 1.3; 2.0 | 2.4; 3.0 |
| The star in float, as before | 4.7 to 8.7 | 6.9 to 15.1 | 4.0 to 4.2 |
| With its projections and couplings summed in double | 4.6 to 6.6 | 5.8 to 8.2 | 3.9 to 4.2 |
| Edges in double | 4.5 | 6.7 | 7.0 |
| **Edges in double, with the noise of the rms gain** | 1.0 | 1.0 | 1.1 |
| **The star in double** | 0.9 | 0.9 | 1.0 |

Wider sums lost, since the transforms, the stored modes and the codec still rounded in float. Taking out the Nyquist wave first needs a sum along every line before each use, and was not built.

**A wrong guess.** We had blamed the 7.4 of `first` by edges on its modes' round-off. It was the noise. That route took the sum of the taps' sizes for the gain, which for `first` grows as the logarithm of the line.

**The choice.** At round-off, an operator with such a gain takes its lossy route in double: edges for `Derivatives` where its boxes allow, and else the star. That covers odd derivatives with no shift, and shifts that are not whole cells, but not staggered first derivatives.

**The cost.** Such an operator holds its work arrays in double, and by edges a copy of its inputs too. A model tester found that it took about twice the CPU time. At first the star copied its inputs too, and a divergence by `Fft` took 2.25 times raw's memory, where it had taken 1.11. It now takes 1.41 times. Over six steps on 512 planes, of which one is exact, the bytes shrank 4.9 times by `Fft` where they had 4.8, and 5.2 times by `Derivatives` as before.
A field that is one checker in each line went from 8.5 to 4.5 by `Derivatives`. An axis that is too thin for edges, beside one that is not, now sends doubles. Other operators and other levels are as they were.

## An ignition

The watch read the energy every 32 steps, and took a fourfold rise for damage. A mixture that ignites does that in ten steps.
Only taking the steps again could tell it from a flip, and that needs a copy of the state or a restart. To stop watching a solver whose energy has been rising would hide real flips.

But an ignition announces itself, and is smooth from one step to the next. So while the energy makes new highs ever faster with silent sources, it is read eight times in each e-fold of that rate, down to every step. The limit is the same.
Six ignitions with activation energies from 6 to 60 now end with 0, and a flip just before one is still seen. An energy that quadruples between two readings with no such warning is still taken for damage once: its readings are those of a flip.
