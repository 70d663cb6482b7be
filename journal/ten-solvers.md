# Thirteen solvers written from the manual

## The problem

The checks on a solver had been tested only by their authors. So a model that had read none of `src/` or the tests
wrote thirteen small solvers from the manual, the public headers and `examples/strings.*`. It gave them the mistakes
and awkward features that it expected of new users, in some 300 combinations. No person wrote or reviewed them.

## Method

Eleven are in `tests/accuracy/solvers`, and `test_solvers.py` runs a selection. Any case below repeats with

```sh
mpirun -n 2 python3 -m tests.accuracy.solvers.compare FOLDER Elastic,unit_weights
```

A case runs with `compress = always` at a tolerance of 1e-3, over its whole budget, on two pretended machines. It is
stopped at 40% and resumed by a new `Run` in the same process. Then it runs raw. The error is the worst of at least 40
steps, in a true energy that NumPy works out without sbx. **Errors are shares of their limit, so over 1 breaks the promise.**

The C++ and C programs were not kept. They resumed in new processes, also after SIGKILL and on another rank count, and
compared the last state and a trace. No Fortran solver was written.

## The solvers, with no mistake

Grids have 1,500 to 16,000 nodes, and runs 400 to 1,500 steps. The figures are from `eceaa05`.

| Solver | Scheme | Through | State | Fewer bytes |
| --- | --- | --- | --- | --- |
| `Leapfrog` | Sound, two levels that swap, a `WavePair` | Derivatives, edges or FFT | 0.73 | 7.2x |
| `Elastic` | Velocity and stress under water, SI units | Staggered derivatives | 0.65 | 13.4x |
| `Maxwell` | Yee, a dielectric, SI units | Staggered derivatives | 0.75 | 7.6x |
| `Pml` | Sound, with convolutional layers | Derivatives | 0.001 | 6.6x |
| `Born` | A background wave and a scattered one | FFT operators | 0.55 | 18.5x |
| `Schroedinger` | Split steps, complex | FFT there and back | 0.83 | 8.5x |
| `Heat` | Crank-Nicolson on lines | Plans, also paired | 0.08 | 13.0x |
| `Advection` | Adams-Bashforth 3 with rotating buffers, or Heun | Derivatives | 0.29 | 9.9x |
| `ShallowWater` | RK4, rotating | An FFT operator | 0.003 | 4.3x |
| `Burgers` | RK3, nonlinear | Derivatives | Exact | 1.1x |
| `Shear,lift=0.002` | RK4, not normal | Derivatives | 0.55 | 14.4x |
| Ultrasound, in C++ | First-order k-space, through bone | `sbx::Fft` | 0.52 | 23.6x |
| A plate, in C | Leapfrog in float64, swapped pointers | Derivatives | 0.63 | 13.1x |

## What held at once

| Mistake or feature | Outcome |
| --- | --- |
| An unprotected stress, PML memory or multistep history; buffers swapped without `follow`; an unprotected generator; the step's own counter under `solve` | Refused, with the cause |
| A store reused with another source position, wavelet, speed, sponge or initial state, down to 0.03% | Refused |
| Energy times 1e-20 or 1e12, summed over the ranks, kinetic only, or without a field | Within 0.94, or exact |
| A late source, a second shot, a filter every 7, 10, 100 or 333 steps, amplitudes of 1e-15 and 1e20, six restarts | Within 0.75 |
| Cubic terms down to 1e-8, clipping, friction, a crack; a speed that changes for good; several steps for each `end_step` | Exact, or within 0.35 |

## What failed

All but two ended with code 0.

| Case | What it is | Error | Now |
| --- | --- | --- | --- |
| `Advection,heun,speed=0.06,steps=20000` | **No mistake.** RK2's short waves grow too slowly for a test of 256 steps | 43 | Exact |
| `Born,contrast=0.2,steps=4000` | **No mistake.** Errors of the background feed the scattered wave | 1.4 | Exact |
| `Elastic,unit_weights` | A right energy, but weights of 1 on both stress and velocity. The restart did the harm | 56 | 0.60 |
| `Heat,heater=0.05,thermostat=0.5` | A bounded source that depends on the state passed as linear | 3.5 | Exact |
| `Leapfrog,counter,late=500,own_loop` | The checks ran the step's own counter past its source | 1,000 | Refused |
| `Leapfrog,pumped=40` | The speed varies in 40 steps that were not sampled | 7.9 | Exact |
| `Leapfrog,traces,then_moved=3` | A receiver is moved before the resume | 212, traces | Refused |
| `Leapfrog,then_units=100` | The energy's unit changes before the resume | 5.1 | Refused |
| `Leapfrog,root_only` on 4 ranks; `Maxwell,window=16` | The energy leaves out some ranks | 1.2; 1.02 | Exact on 2 ranks |
| `Leapfrog,saved_counter` | A counter in `Bytes`, as the manual suggested | Refused | Exact |
| The plate with a generator in `sbx_protect_memory` | As the header suggested | Never resumed | Exact |

The fixes are described in [checks-on-a-solver.md](checks-on-a-solver.md).

## What still ends with code 0, outside the tolerance

| Case | What it is | Error | The manual |
| --- | --- | --- | --- |
| `Heat,own_loop,set_late,then_width=5` | A reused store, with another initial state that is set after `restore` | 365 | Asks for a fingerprint |
| `Leapfrog,then_blip=1` | A reused store, with a source that differs in three steps | 311 | Asks for a fingerprint |
| `Leapfrog,pumped=40,own_loop` | As above, in a client's loop. The energy moves by 0.3% | 8.1 | The one assumption |
| `Leapfrog,pressure_squared` | The energy is `sum(u^2)`, and the error is measured in the wave's true one | 2.2 | Takes the solver's energy as the norm |

## Right solvers that are exact

- A step with a period of 2, such as `Heat,alternating` or `Leapfrog,filter=2`, counts as changing with time.
- A step that changes `Bytes`, such as a random source.
- `Born,traces` and `Advection,traces`, whose traces are faint, take an exact second pass.

## A wrong guess

`Leapfrog,outside=1` seemed to hang sbx. But the comparison had caught a refusal and gone on to its next case, where
the manual says to abort. Only `run_again` and `promise_lost` are promised on all ranks.

## Eleven more, against the sweep and the verdict

Another model wrote these from the manual, the public headers and `examples/`, and ran about 150 combinations. It had also read
the sections above. No person wrote or reviewed them, and they were not kept.

Each runs with `compress = always` at a tolerance of 1e-3, on 2 to 4 ranks that each pretend to be a machine. It is stopped by
SIGUSR1 and resumed by new processes. Then it runs raw, and the two are compared every 20 steps in the scheme's own energy. The C++, C and Fortran
programs compare only the steps of their last start, and their traces only all together. No process was killed. Grids have 2,000 to 14,000 nodes,
and runs 500 to 6,000 steps. Errors are shares of their limit. The table is from `db7141d`, one run each, in float32 unless it says otherwise.

| Solver | Through | Ranks | State | Traces | Fewer bytes | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Sound | Its own transposes | 2, then 3 | 0.70 | 0.05 | 3.9x | `balanced` |
| Elastic VTI, viscous, with CPML | Staggered derivatives | 2 | 0.002 | 0.003 | 6.1x | `faded`, second pass |
| The same under a soft layer, with no CPML | Staggered derivatives | 2 | 0.25 | 0.14 | 7.9x | `twin`, second pass |
| Maxwell, a Lorentz slab | Staggered derivatives | 2 | 0.75 | 0.29 | 6.4x | `balanced` |
| Schroedinger, split steps | FFT there and back | 2 | 0.86 | 0.27 | 7.3x | `twin` |
| Advection, low-storage RK3 | Derivatives | 2 | 0.03 | 0.01 | 4.0x | `twin`, second pass |
| Shallow water over a shelf | Staggered derivatives | 2 | 0.54 | 0.21 | 5.8x | `balanced` |
| k-space sound | An FFT operator | 2 | 0.75 | 0.05 | 5.5x | `balanced` |
| The same as pure-P TTI, in float64 | An `any` symbol | 2, then 3 | 0.84 | 0.05 | 6.3x | `balanced` |
| Born, stepped in turn with an exact background run | Its own transposes | 2 | 0.40 | 0.03 | 3.3x | `balanced` |
| Ultrasound through bone, in C++ | `sbx::Fft` | 3, then 4 | 0.63 | 0.14 | 4.8x | `balanced`, second pass |
| Heat under a moving laser, in C and float64 | Its own transposes | 3, then 4 | 0.03 | 0.01 | 5.9x | `twin` |
| Lossy cables, in Fortran, on a held loop | Its own transposes | 3, then 4 | 0.56 | 0.11 | 3.8x | `twin` |

A moving source, linear feedback, a snapshot every 37 steps, a filter every 50, a changed budget and a changed tolerance all held.
An edit before a resume was refused if it changed the wavelet, the path of a source, a filter, a receiver, the sponge, the initial state or the model by 1%.
An edit of 0.03% in a few cells of the model was accepted, and the run ended at 0.79.

### What ended with code 0, outside the tolerance

| Case | Error | At `eb7c690` |
| --- | --- | --- |
| The speed is pumped for 40 steps, as an amplitude, from a time that is an amplitude, or in `step(n)` | 1.3 | Exact, by the sweep |
| A late second shot is made louder, or moved, before a resume | 151; 509 | Refused |
| `after_step` changes the medium for good; and that change is edited before a resume | 1.5; 1,740 | Stops with 75, and then is exact |
| **No mistake.** A channel with one convectively unstable lane, in float32. It passed the twin | 2.1 to 4.5 | Exact, after the lossy pass |
| `after_step` changes the medium for 40 steps, and puts it back | 1.2 | **The same** |
| `after_step` moves the pattern of a source, and that move is edited before a resume | 508 | **The same** |
| The Born step reads the background run's array, and the background's wavelet is edited before a resume | 42,500 | **The same** |
| The Born step reads a lossy background. The worst step is early, when the scattered wave is almost 0 | 5e6 | Not run again; the manual now excludes it |

In the last four, the step reads an unprotected array that changes between the steps. The manual now leaves that to the user's word.
The channel held in float64, and turned exact once the verdict's round-off got a margin, so round-off is its likely cause.

### Right solvers that lost by it

- The elastic solver with CPML was refused under `edges` in float32, as if its memories were not protected. It ran under
  `transposes`, in float64, or with no CPML. It is mended: see [the sweep](sweep.md).
- Four rows of the table took a second pass for their traces. Their traces ended at 0.003 to 0.14 of the limit.
- Schroedinger under a laser pulse is exact since the sweep, although every step is unitary. Before, it held at 0.85 with 7.5x fewer bytes.
- A tolerance that was lowered from 1e-3 to 3e-4 at a resume made the new pass exact, and not lossy at 3e-4.
