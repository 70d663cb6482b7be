# Cheap test steps in saves, looks and starts

Written by a model. The code is in `src/verify` (`energy/step_sum`, `looks`, `residual`, `solver_signature`), `Exchanger::skips_zeros` and `exchange/coding/treatment.cpp`.

## The problem

On [128 machines](128-machines-with-0-7.md) a run of 400 steps took 437 s, of which plain steps were 120. A save held them for 7 to 9 s, and a look for 11 to 15. On 480 machines those were 18 and 34 s, and the first start's checks 265 s.

I logged each call of the solver on rank 0, with its bytes, its callers and the collectives before it. The job was `bench.scaling box 2 2 2 --shots signed` on 8 ranks that each count as a machine. The first log was by `"transposes"`, whose test steps have the bytes of those by `"fft"` to 2%.
A step by whole blocks sends 11,200 kB there, and a plain one about 300. The host had a load of 30 to 110, so the tables give bytes and counts.

## Each change, and why it detects no less

| Change | Gain by itself | Why it is sound |
| --- | --- | --- |
| No test step is capped | A blocking sum less in each, which was a quarter of such a step on 128 and on 480 machines | The cap is a promise about real blocks. Only checks between real steps had it, by oversight |
| The codec makes priced noise in a sum's test steps | 1,800 to 2,100 kB a step fell to 440 to 700. In double, such a step sends a twentieth of whole blocks. Plain plans were not measured | The limit is unchanged, and noise only raises the leftover. It is at most 0.14% of the budget, and no more than the summed steps' own. A sum that fails is taken again exactly |
| A comparison's edge modes keep about 6 bits | 1,832 kB to 166 | See below |
| Its probe is copied from a table, and its digest is one hash of the bytes | Those two passes were half of its CPU time | Each line starts at a place of its own in the table, so no two boxes are alike |
| A save with no body compares by the star too | One step in place of three local ones | A real step sees more than local ones do |
| A stride goes by the last sums' length, not by four times that | At a save in 100 steps, 2 or 3 test steps in place of 3 or 4 | |
| A look goes by the star where a bound allows | 14,500 kB to 5,300, and no step that talks to all peers | See below |
| An operator skips inputs that are all 0, in a step from rest | On 128 machines, 64 lone sources fell from 19 s to 6.6. Five or six uses of whole blocks of zeros are gone, of which the first took 5 s on 480 machines | The result is 0 by either route. All ranks agree on that by one sum, unless the step is local |
| `sbx-wave` holds no mean in a step in which only a wavelet fires | 64 sums over all ranks, or 18 s on 480 machines | Nothing has drifted in a state at rest |
| A warm restart takes one full local step in place of three | Two steps of about 1 s on 480 machines | A real step has just answered the first one's probe. The last is from rest, and skips its zeros |
| The energy after a step from rest skips zeros too | Seven uses of the star, for a leapfrog | The same |
| Listing the sources takes no hash and no `exp2` for each amplitude | Not timed apart. The list took 6 s on 480 machines | The sums have the same bits |

The skip replaced a local first try of each step from rest, which is deleted.

### The comparison

A save compares the bits of one step with those of the start. [A rough step had lost](comparing-by-the-star.md) for two reasons. Its dither followed the step's number, and an iteration might not converge on it.
Now the modes are rounded with no dither, and only in each plan's first use of a step. A block's own share is still made from unrounded values, and plain plans stay exact.
So an edit before the operator reaches the result with all its digits, and one after it acts on a result that is right to about a percent.

### The look

Whole blocks were there for the round-off of the uncompressed run, which a transform spreads further than the star does. [A look without them had lost](test-steps-by-edge-modes.md), since beside a stiff block it read 3 times too low.

A transform spreads its round-off over whole planes, or over lines for `Derivatives`, by the mean square of each. The start has measured it on a white state. So on the real state it is at most k times that, where k is the loudest plane's mean square over the field's.
If k times the stretch's charge for round-off and bias is under 0.6% of the budget, the look goes by the star. Seven looks then hide less than the budget's slack.
If the star's look finds anything, or the last look did, whole blocks decide as before.

I took both looks on 96 x 96 x 64 cells and 4 ranks, with one source and speeds of 300 and 6,000 m/s. Residuals are over the foreseen round-off.

| Model | Step | k | By the star | By whole blocks | Chosen |
| --- | --- | --- | --- | --- | --- |
| A stiff wall in the source's plane | 64 | 255 | 0.013 | **0.43** | Star |
| | 300 to 699 | 185 to 22 | 0.08 to 0.15 | 0.08 to 0.15 | Whole |
| A stiff block there | 8 | 256 | 1.32 | 1.25 | Star |
| | 64 to 699 | 255 to 22 | 0.11 to 0.51 | 0.11 to 0.47 | Whole |
| The source in a stiff block | 8 to 699 | 152 to 26 | 0.001 to 0.17 | 0.001 to 0.18 | Star at both ends |
| A soft block in rock | 8 to 699 | 248 to 2.6 | 0.23 to 0.26 | 0.25 to 0.30 | Star |

The first row is the old trap, 34 times over. But it is 600 times under the bound. In the main job k was 46, 33, 20 and 2.8, and no look needed whole blocks.

#### A weighted input

The bound takes the operator's input to be spread as the state is. I tried to beat it with `v += c lap(w u)` on 96 x 96 x 48 cells. The field sat in a slow ball with a weight `w`, and the other rank's half was stiff.
I set `round_off` to 0.5, where 8 is the default, and took each look both ways.

| Ball's radius; `w`; its stiffness over the rest's | Whole blocks' residual over the bound | Over the star's |
| --- | --- | --- |
| 18; 16; 0.01 | 0.0001 | 1.4 |
| 6; 64; 0.1 | 0.013 | 1.3 |
| 3; 32; 0.01 | 0.05 | 3.4 |
| 1; 256; 0.01 | 0.08 | 1.0, and 4.9 later |
| 3; 128; 0.01 | **3.0** | 1.0 |

So the bound can be false, and the star can read a fifth of the truth. I found no run with both, and no wrong answer. A slow ball hides round-off from the star, but it also raises what a white state foresees, and most heavier balls failed the test of linearity.
By my estimate a field of 60 cells across on a grid of 500 could do both.

Now the star's look counts only if each input of an operator has the checksum of a protected array, as the step began. Otherwise whole blocks decide, as in 0.6. That costs such a solver three steps by the star in each look, and `sbx-wave` nothing.
It includes a staggered scheme, whose second input has been updated. To bound that one, the loudest plane of each input would have to be held against its faintest on a white state, for one more test step.

| Another bound | Why it lost |
| --- | --- |
| By the largest value, which needs no model of the transform | 5 to 15% of the budget in each step of the early looks |
| By lines, for every operator | k was 9,000 to 22, and two looks of four took whole blocks |
| Adding the transform's round-off inside the star | Not built. It needs a sum for each plane, and a constant for each kind of pass |

**No restart brings a look forward.** We had thought so, since one came ten steps after each. That was the look at the loudest step, 108, and both runs had gone back to the save near step 100. A later run went back to step 200, and had none.

## On 128 machines

One run had the changes down to the skip of zeros, but for the quick probe and the strides. It also had quicker collectives and a new pacer, and other machines, so the gains are not these changes' alone.

| s | Before | Then |
| --- | --- | --- |
| A first start's checks | 118 | 77 |
| A restart's checks | 6.1 | 3.4 |
| A look, without its sum | 9 | 4 |

Lone sources still took 6.6 s there, of which 4.3 were the sums that are now gone. The four whole steps took 14, the prices 26, and the steps by the star of the ladder and the marks 8.

## A sponge of one cell

A solver with a `net_input` got strides if a white error kept 99.9% of its energy. `Strides.DamageIsSeenInASpongeOfOneCell` puts two tolerances into such a cell, and the run ended as if sound.
Now each process takes one more test step, in its first sum's check, and that sum has no stride. The net input of a silent step must be exactly 0.
It needs no field in the record, so it holds for a resumed store of 0.6 too.

At first the net input could be 1e-4 of one cell's share of the energy, and with no net input the energy could change by a 16th of that share. **A light cell passed that.**
With the other cells 100 times as heavy, on 64 x 32 x 32, the probe lost 0.04 of a share, and two tolerances of damage went unseen at two places of four. That is `DamageIsSeenInASpongeOfOneLightCell`.
My first tries did not show it. On a smaller grid the loss was large enough to deny that the solver conserves, and so it was for a cell at a block's edge, which gets much of the followed noise.
No limit on the energy's change can be safe, so a solver with no net input now sums every state, as in 0.6. On one host an addition takes about an eighth of a step.

**Strides beside a sponge were not built.** They need the least share that any error keeps in a step, and a probe gives only the mean. Summing the receivers' samples would protect the traces, but not the state within a stride.

## A mistake

The sum's noise first looked up the stored costs in every check. A resume with compression off plans no star, and ended with an exception. An accuracy test showed that, half an hour after it had landed.

## A margin that was too thin

A sound sum left 0.045 of the budget, where 0.052 brings every step again by whole blocks. The three roundings of the states add 2.5 shares, and a stride may multiply their energy by 4, but the room was 8 shares.
It is now 12, for a third of a bit. The leftover is 0.036.

## What a save still costs

On the rig, `bench.scaling box 2 2 1` took 400 steps on four pinned cores, as four machines at 25 MB/s. The two builds took turns, twice, and both had the same traces, 0.04 of their limit.
*Before* is the parent of this work, so *now* also has other changes of the same hour. A plain step took 21 to 23 ms in all.

| s | Before | Now |
| --- | --- | --- |
| The start's checks | 8.5; 8.9 | 6.7; 6.7 |
| Four looks, with their sums | 3.5; 3.2 | 1.5; 1.4 |
| Three saves, and the end's tests | 1.6; 1.4 | 0.9; 0.9 |
| The longest step | 1.07; 0.90 | 0.42; 0.42 |
| The 99th percentile, which is a save or a look in so short a run | 0.51; 0.50 | 0.29; 0.30 |

With the end's tests as half a save, one is about 12 plain steps there, where it was 19.

These are rank 0's CPU time in plain steps, with a save in 20 steps and so with no stride. They are from before the quick probe.

| Part | Steps | What stands in the way |
| --- | --- | --- |
| Coding the piece | 5.0 | The codec. Coding it during later steps' waits gains nothing on the busiest machine, which has none, and sets the step |
| The sum: a test step for each state of a stride, the energy, and its passes | 3.7 | Only the solver knows the energy. One test step for a whole stride would need the step's power |
| The comparison | 3.2, and by estimate 2 now | A restart forgets an edit, so each save needs it |

One trial for both tests would spare 0.9, mostly the page faults of a second copy. Real steps cannot serve as the test, since the sum's step would have to ride on the real state, and stay in it.
So **the target of 4 is missed,** and cannot be met while coding alone takes 5.

## What a first start still costs

It has four steps by whole blocks, about 95 calls by the star, 35 full local ones and 80 that skip their operator.

| Idea | Why not |
| --- | --- |
| No step for the signature's bits | A restart on other boxes would take seven whole steps in place of one |
| The lowest rung by the star | It is now the one comparison of the two routes on a whole probe, and a store's tiles come from it |
| Many lone sources in one step | A source between nodes has forces along three axes of the whole grid, so their answers overlap |
| No lone sources once the inputs are declared | A launcher's restart would miss a faint one that the declaration left out |
| No signature of linearity, which is 12 local steps | Each resume by a user would repeat the whole analysis |

`src/verify` did not shrink. What is left there is either a feature with its tests, or reads an older store.
