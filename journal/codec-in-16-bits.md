# The group stages in 16 bits

It replaces the rounding, the history and the allocation of [tile-codec.md](tile-codec.md).

## The problem

Rounding, shaping, prediction, the history and the Rice code took 5.2 of the 3D FFT's 28 ns a cell, and their share rose
as the transforms shrank. Their profile was flat: a value went through about ten passes in 32-bit lanes. The aim was half the
time, for at most a tenth more bits.

## Method

Times are of `codec_replay` on `rough`, in blocks of 32 x 48 x 48 with three copies, on one core of a busy Zen 4. They are the
samples that `perf` gave to the stages' functions, over 512 steps. Bits also come from real runs of `sbx-wave`: 128^3 on four
machines, 700 steps with the noise of a budget of 50,000, the last 200 steps.

## The choice

A count of the filters in real runs decided it. Stages wider than 16 bits served under 2% of the values, and the widths
clustered: about 7 + 6 bits in faint groups, and 13 + 10 + 6 + 5 in loud ones.

| Design | Instructions for 16 values, AVX2, three stages | Verdict |
| --- | --- | --- |
| As it was | About 210 | |
| The same arithmetic, fused, with whole words of history | About 120 | Counted on paper, not built |
| 16-bit lanes, each stage packed at any width | About 105 | Not built: six indirect jumps a group |
| 16-bit lanes, eight fixed packings | About 90 | Built |

The counts are estimates, and the last three assume a cheaper Rice code.

- **One conversion to fixed point.** A coefficient becomes a whole number and 12 bits of fraction. Dither, shaping and
  the filter are integer arithmetic, so every CPU agrees with no care over the order of sums.
- **The conversion is dithered too.** It would round a static value the same way in every step. One random offset
  for the group, of eight steps of the fraction, goes into the multiply-add for free. It adds 4e-6 to the variance.
- **Large points send their low bits raw,** and those bits act as the dither of the rest. So one filter serves every size.
- **Fields of a word are added with their signs,** and read with one shift and no mask.
- **The Rice code works on bit planes,** made by a 4 x 4 transposition of bits. A round is then a few Boolean operations and
  eight `pext`s, with no comparison of bytes. AVX2 gained most, since it has no cheap way from a mask to bytes.
- **The loops that read the history fetch it,** a line for each line. This had lost in the 32-bit filter.

## Results

Medians of three runs of each side, run at the same time on two cores:

| | Stages before, s | After | Ratio | Whole codec before, GB/s | After |
| --- | --- | --- | --- | --- | --- |
| AVX-512 | 1.98 | 1.14 | 1.7 | 0.87 / 1.06 | 1.16 / 1.53 |
| AVX2 | 2.37 | 1.29 | 1.8 | 0.77 / 1.01 | 0.96 / 1.33 |

So the aim of 2 was missed. Those blocks took 3.80 bits before and 3.86 after. Over a fifth of the stages' time is the Rice code, which is
scalar and no faster with AVX-512.

| Bits a value, blocks of 32^3, with this memory | 8 | 14 | 24 | 40 |
| --- | --- | --- | --- | --- |
| `rough`, before | 9.06 | 6.95 | 4.45 | 3.79 |
| After | 9.39 | 7.13 | 4.48 | 3.77 |
| `low_contrast`, before | 8.25 | 6.69 | 4.93 | 4.48 |
| After | 9.00 | 7.64 | 5.39 | 4.66 |

| Other cases | Before | After |
| --- | --- | --- |
| A real run, rough, FFT | 1.61 | 1.55 |
| A real run, low contrast, transposes | 2.00 | 1.96 |
| `double`, a hundredth of the noise, 64 bits of memory | 8.07 | 8.63 |
| Blocks of 2,048 values, 32 and 40 bits of memory | 4.85, 4.55 | 5.24, 4.79 |
| Blocks of 512 values, the same | 9.37, 8.25 | 10.29, 8.00 |

The two real runs came before the last changes to the allocation. The worst case is 14% more bits, where memory is short of
a whole word. The filter cannot save more than about 12 bits a value, where the old one could save 20. That would show with a
very short time step at a tight tolerance, which we did not measure.

50,000 steps of `sbx-wave` in float32, 64 x 64 x 32, speeds within 5% of their mean, four machines, against the run uncompressed:

| Laplacian | Bits, all traffic | State error | The ledger's | Worst trace |
| --- | --- | --- | --- | --- |
| Transposes | 2.73 | 7.8e-4 | 8.5e-4 | 2.4e-4 |
| FFT | 3.15 | 7.4e-4 | 8.3e-4 | 1.9e-4 |
| Edges | 2.35 | 7.2e-4 | 7.4e-4 | 2.1e-4 |

The FFT's run did not balance, and its verdict needed a twin. We did not find out why.

## What failed

- **The old price of memory,** moved by 2% a step. With whole words, all groups have nearly the same worth, so they came and
  went together: the memory in use swung between 9% and 100%. Shaping then started again and again, and its advances made the
  charge 1.5 to 8 times the noise. Now each fit leaves a bid, and the price is read from a histogram of the bids, with no lag.
- **A byte for each kept error.** It cost up to 1.1 bits where memory was short. We had thought that 4 bits would leave
  too much harm, since the old formula multiplied their rounding by the squared taps. That was 4.6 times too much. An error is
  its kept part plus an independent rest, so the rest simply stays white. Four bits are now charged less than five were.
- **Remembering what a group's first word gained,** as its hope for the next trial. Groups that were tried while the field was
  faint stuck at one stage: 3.27 bits against 2.00 in a real run, while the replay showed nothing. Now the memory only lowers
  the bid of a group with no history, and fades.
- **A pause after every dropped stage** cost 9 to 18% after the field changed. Only a failed trial pauses now.
- **Revising every 64th step,** not every 32nd: 2% more bits in a real run, for a gain in time that was lost in the noise.
- **A byte of its own for the scale** took the Rice code past its test's limit over the entropy. It shares the first byte now.
- A new test found groups that began to shape anew every few hundred steps, where the two choices were nearly equal. Each stop now makes the
  next wait four times longer.

## Left to try

- Once few quotients are left, the Rice rounds could run on one compacted word: about 3% of the stages, by a count.
- Blocks that need no transform are still copied once at each end, for their gain and their norm. The stages need neither.
