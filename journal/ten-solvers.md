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
