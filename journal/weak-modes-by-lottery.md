# Weak modes by lottery

> This was built, and [taken out](#why-it-was-taken-out) before any release, since its noise follows the field. The code is in the commit "Work out faint edge modes by lottery".

## The problem

On many machines a step is the CPU time of the busiest one. Its blocks are 54 to 87 planes thick, so each line's 18 edge modes are a third of its values. Projecting, coupling and expanding them took about a fifth of a machine's work.

The kernels have little to give. On one hyperthread of a Zen 4, which does 6.1 billion 8-wide FMAs a second, projecting did 3.7 and coupling 3.5, and AVX-512 gave only 1.2 times that. So the gain had to come from fewer products.

The 18 modes are there to keep the *bias* under 2e-10 of the operator's gain, since that adds up over 50,000 steps. The *noise* that a step may add is about 1e-5. Each pair of modes is ten times weaker than the one before.
So about half of them are fainter than the noise, and the codec already sent those only by chance. They were computed in every step, and then mostly thrown away.

## The design

With `C` for a line's couplings and `S` for those among its strong modes, a band gets `S` in seven uses of eight, and `S + 8 (C - S)` in the eighth. The mean is `C`, so there is noise and no bias.

| Choice | Options | Why |
| --- | --- | --- |
| How many modes are strong | One number for the run; **one for each band and use** | Quiet bands have a hundredth of the loudest one's rms, which is two more pairs. A fixed number would also fail where the noise is low beside the field |
| By what | Each hub's own values; **the band's rms in the loudest block** | Owner and hub must agree with no message. It rides on the cap's sum, as maxima. The mean over the blocks would let a lone shot get more noise than was priced |
| A band that jumps | Charge it afterwards; **take the use again** | A silent band keeps four modes, and would err by a hundredth. Over 64 times the expected mean square counts as a failed forecast |
| The draw | Every eighth step; each band by itself; each line; **one phase of eight, by the band's place in the deal** | A period would resonate with a wave of twice that period. Of 128 hubs, one would have several drawn bands in each step. Lines are mixed by the cosines across them, so the owner would save nothing |
| The drawn use | Weak inputs and outputs times 8; **both couplings, and their difference** | The couplings are nearly diagonal, so the first gives the main entries 64. The second also lets `S` drop its weak entries and far moments |
| The charge | By a model of a white field; **measured when drawn** | `56 (C - S)^2` in one use of eight is right on average for any field. It goes to the leg back, whose modes the noise lies in |

Test steps, `round_off`, `edges`, `block_bound` and the steps before the cap have no lottery. Nor has an axis that stays within machines, since its noise has no price. With corners, as for k-space symbols, only the hubs take part.

## How much noise it may add

500 steps of `bench.scaling box 1 2 1` on 2 x 2 machines, one run each. The error is that of the last velocity. *Limit* is `kShareOfNoise`, the model's bound on one mode's variance over the codec's.

| Limit | Strong modes of 18, from the loudest band to the quietest | Variance, over what the leg back may add | kB a step | Ledger, 1e-5 | True error, 1e-5 |
| --- | --- | --- | --- | --- | --- |
| No lottery | | | 82.5 | 8.03 | 8.05 |
| 0.3 | 14 to 8 | Under 1% | 82.5 | 8.04 | 8.09 |
| **3** | 14 to 8; 10.6 in the mean | 3% | 82.8 | 8.06 | 8.18 |
| 30 | 12 to 6 | 13% | 83.1 | 8.18 | 8.56 |
| 300 | 12 to 6 | 33% | 83.5 | 8.67 | 9.36 |
| 3,000 | 12 to 4 | 540% | 84.9 | 18.6 | 20.3 |

These runs charged the lottery like the codec's noise on that leg, times 0.55. The last row shows that it does 1.2 times that harm, and the others that the codec's charge for faint groups, which falls away, had been generous. So it is now charged with no such factor.
A hundred times the noise buys only one more pair, and so we kept a limit at which no mode gets much more noise than the codec may give it.

## What it gains by itself

`one_rank --side 864 --mesh 16 8 --no-avx512`, which has the blocks of 128 machines. The host's speed changed twofold between runs, so each stage is given over the same run's forward cosines, which the change leaves alone.

| `--strong-modes` | Project | Couple | Own share | Sum |
| --- | --- | --- | --- | --- |
| All | 0.77 | 1.40 | 2.22 | 4.39 |
| 12 | 0.53 | 0.69 | 1.95 | 3.17 |
| 10 | 0.49 | 0.53 | 1.79 | 2.81 |
| 8 | 0.39 | 0.35 | 1.72 | 2.46 |

On the 128 machines those cosines took 10 ms, and all work and transport 150. So we expected 10.6 modes to gain about 15 ms, or a tenth.

**Whole runs gained less.** We ran `box 2 1 2` on four slabs with and without it, both at once on the same cores. Against the samples of the transforms and the update, the modes' fell from 0.64 to 0.53, and all from 4.10 to 3.96. The median steps were 103.5 and 104.2 ms.
On 4 x 2 machines the modes' fell from 0.59 to 0.47. So it was worth about 3% of the CPU on small meshes, and perhaps twice that on large ones.
We guessed that drawn modes gain a history, and are then coded in full while they are 0. Skipping such zeros at once changed nothing: the codec had 0.71 without, and 0.74 with.

**50,000 real steps** in float32, on 64 x 64 x 48 and 2 x 2 machines, with speeds within 0.5% of their mean: the state ended 6.8e-4 from the exact run's, where the ledger had 8.9e-4. The energy was 1.7e-6 off and the worst trace 2.2e-4, and the verdict balanced.

## Why it was taken out

A model that tested main trapped a wave in a stiff duct of one cell. At speeds of 20 to 1 the run started over exactly within seven steps, where it had ended at 0.6 tolerances. At 10 to 1 its error rose from 0.64 to 0.72, and no check saw that.

The lottery's error is a multiple of the signal, so it lands on the lines that hold the field. We measured its squares rightly, but charged them at the price of noise that is even over the grid. We had guarded against one loud block, and not against one loud line.
All our own tests had rough or uniform media that the waves filled, where the two prices agree.

| Guard | Why not |
| --- | --- |
| Scale the bound by the block's largest value over its rms | It mends the duct. But a quiet band may lie in a thin plate while the whole field is spread, and no band shows where along z it lies |
| Assume that all of a band lies on one line | That is sound, and costs about 2.5 of the 3.7 pairs |
| Price signal-shaped noise on the real state, in a look | It is the right way. It needs test steps of its own, and the field moves between looks |

A few percent were not worth a price that can be wrong.

## What lost, on paper

| Idea | Why |
| --- | --- |
| A looser cut in quiet bands, charged as bias | It drops 1.5 pairs, where the lottery drops 3.7 |
| Skipping only the modes that arrive as 0 | It needs no charge, but saves only the expansion, about a third of this gain |
| Hierarchical projections | The half of the cosines that is far from Nyquist still has rank 6 or 7 of 9 at this cut |
| Shorter pieces for the strong modes | A piece of another size has another history. Zeros cost the codec about a seventh of a loud group |
