# A bound on each block, with checkpoints

## The problem

In a model's trial of 0.4, a Navier-Stokes solver was 2.9 times faster under the preload library's bound on each call, with no restarts. Under a `Run` it had restarts, was exact, and was 1.4 times slower than raw.

## The design

To the ledger and the checks, a run with `block_tolerance` is exact. Only its real steps get noise. So test steps, checkpoints and the comparison of solvers work as for any exact run, and a restart adds no error.
The watch on the energy is off, since no budget says how much of a jump is noise.

| Question | Chosen | What lost, on paper |
| --- | --- | --- |
| A share of what? | Of each chunk's own rms. It needs no message, and bounds the block too | The exchange's rms gives quiet blocks fewer bits, but takes a sum over the ranks before each exchange. The last step's rms is no bound for a field that fades. An absolute bound cannot serve fields in several units |
| How is it held? | The codec aims at 0.9 of it, with no shaping. A chunk whose declared bound is over it goes raw | Trusting each codec's aim |
| The star and edge modes? | Off. They drop couplings, which only a ledger pays for | |
| A loop on `end_step`? | Refused. Its output's exchanges would get noise too. The loop of tasks needs no energy | |
| Where is it kept? | In the record, version 12, so an older release refuses the store | An entry in an old list, which that release would take for an exact run |
| A resume with no option? | Goes on, and says that it has no bound | Starting over would cost all steps for one forgotten line |

The last test of the bound paid at once. A `pair` moves its noise to where it does least harm, which is louder. Those chunks went raw, and the ratio was 1.8. With white noise it is over 4.

## Measured

`python3 -m bench.languages.images 25` has two machines at 25 MB/s, a smooth field with 1% of noise, and a block tolerance of 1e-4. These are medians of three whole runs on a busy host, in ms a step, and each answer was checked.

| Language | 16^3, exact | With the bound (worst) | 128^3, exact | With the bound (worst) |
| --- | --- | --- | --- | --- |
| C++ | 0.44 | 0.37 (0.46) | 216 | 91 (96) |
| C | 0.45 | 0.36 (0.36) | 217 | 95 (105) |
| Fortran | 0.49 | 0.31 (0.35) | 215 | 93 (96) |
| Python | 0.45 | 0.39 (0.54) | 225 | 93 (100) |

On one machine under `auto`, where no block is coded, the medians on 128^3 were 2 to 24% higher with the option. That is within the scatter of those runs.

These took 40 nonlinear steps on 32^3 floats and four machines, with a restart halfway.

| Way | Block tolerance | Ratio | Error of the last field |
| --- | --- | --- | --- |
| The state itself goes through `forward` and `backward` | 1e-4 | 7.4 | 6.8e-4 |
| | 1e-6 | 4.1 | 6.9e-6 |
| Derivatives | 1e-4 | 5.7 | 1.6e-5 |
| | 1e-6 | 4.0 | 1.7e-7 |

The same bound gave errors 40 times apart, which is why every result says that the run has none.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Where it says so

| Result | It has |
| --- | --- |
| The log | `THE WHOLE RUN HAS NO BOUND`, at the first such step, at each resume and at the end |
| The statistics, and `sbx-wave`'s summary | The verdict `unbounded`, and an error estimate that is infinite, or `null` in JSON |
| `sbx export`, `sbx.open` and `sbx::Reader` | That line, on standard error |
| [The report](../docs/report.md) | A warning at its top |

The store keeps that. It is not passed on to another run that reads this one's results.

| A later start with | The run |
| --- | --- |
| No `block_tolerance`, or a higher one | Goes on, and still has no bound |
| A lower one, or `compress` off or lossless | Starts over |
| A `block_tolerance`, after steps that were lossy under `tolerance` | Starts over |
| A new folder and no `block_tolerance` | Starts from step 0 |

A loop of tasks with no energy cannot start over, and is refused instead.

## Two mistakes that a tester found

- **A sound linear solver was refused** at a bound of 1e-2, as if it had a source on a clock of its own. The noise had raised its energy, and no ledger books that noise. Such a rise now gets only the replay of a step.
- **Blocks of under 8,192 values went raw.** Their declared bound was 1.14 to 1.17 times the noise, where the aim allowed 1.11. Their aim is now 0.7 of the bound in place of 0.9, which by a count costs 0.4 bit a value.
