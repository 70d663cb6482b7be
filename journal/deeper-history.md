# A deeper history, in `float`

It replaces the filter of [codec-in-16-bits.md](codec-in-16-bits.md). The recordings are those of [learned-readings.md](learned-readings.md).

## The problem

A blocking exchange waits for its loudest block. In the loud groups of both solvers, the bits were the filter's exponent plus three:
a filter in 16 bits saves at most 12, and these groups had 20 to 23. Each new fit also spoiled the next few predictions, since the stages had been made with the old one.

The floor is about 3.5 to 3.9 bits, which 12 exact steps of history reach in NumPy. It is the noise of earlier steps, whose band in time is wide in a rough medium.

## Options

A closed loop in NumPy, on a loud elastic block with 27 bits of history a value. 0.3 took 6.62 bits.

| Design | Bits |
| --- | --- |
| Four stages with no limit on their range, of any widths, and made anew at each fit | 6.08 |
| Six or eight such stages | 6.07 |
| Four, with each stage's rounding error fed into the later ones | 5.67 |
| **Six, with that feedback** | 5.55 |
| Eight | 5.55 |

An error in the first stage comes back in the next predictions with gains of up to 10. The later stages can cancel most of that, at no cost in memory.
A formula had promised 4.9 bits. It left out that the feedback widens the later stages. The price that we put on that hardly matters, from 0.03 to 0.5.

The strip codec was tried on the same two blocks, after the same cosines. It took 9.35 and 5.72 bits, against 5.80 and 4.18 here. It is built for
a short history and has no sorting, so plain plans keep the block codec.

## Results

Replayed, on a busy Zen 5. The first two rows include the learned readings.

| Bits a value | 0.3 | Now |
| --- | --- | --- |
| FFTW-MPI, the loud blocks; all seven | 7.21, 7.23; 4.40 | 3.60, 4.13; 3.52 |
| Elastic, the loud blocks; all 16 | 5.42, 6.11, 6.62, 6.89; 4.60 | 4.96, 5.24, 5.80, 5.82; 4.26 |
| `rough`, with 14 and 32 bits of history | 7.62, 3.96 | 6.59, 3.74 |
| The same with 30 times the noise, after 256 and 512 steps | 2.01, 2.01 | 1.95, 2.10 |

**It costs time.** The elastic blocks take 2.0 + 2.0 ns a value to encode and decode at best, where they took 1.3 + 1.2. `rough` takes 1.2 to 1.9 times as long.
A bit is 5 ns at 25 MB/s, so a loud block gains there, and about breaks even at 100. With `sbx::Derivatives` by edges, the whole filter is 3% of the elastic solver's profile.
By a count, four stages are about 90 vector instructions for 16 values, or 0.5 ns; they take about 0.7. The cosines and their copies take about as much.

Whole runs on four machines of one rank, with the checks, in turn with 0.3. Each is one run, and repeats differed by a quarter.

| Run | 0.3 | Now |
| --- | --- | --- |
| `fftw_run_float32 78 600` at 25 MB/s, s | 12.0, 12.7 | 7.7, 10.1 |
| The same at 100 | 4.6, 5.8 | 5.0, 4.8 |
| `elastic --side 70 --steps 160` at 25, ms a late step | 73.2 | 65.2 |

So FFTW-MPI gains about 1.3 times at 25 MB/s, and the other aims of 1.3 were missed.

| Change | Gain by itself |
| --- | --- |
| Stages share 32-bit words, in place of a packed run for each | Within the host's noise |
| A fit every 64 steps, not 32, now that a fit spoils nothing | Half the fits of a long run, at the same bits |
| A stage must save 0.12 bit, not 0.08 | Costs 0.01 bit |
| GCC's `-fschedule-insns` | About 4%; not kept |

## Left to try

- The same filter in 16-bit lanes for groups under 11 bits would win back most of the time. It needs a second layout of the words.
- The elastic solver is still short of memory: a bit of history saves its loud blocks about 0.1 bit on the wire.
