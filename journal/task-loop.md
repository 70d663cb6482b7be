# The loop of tasks

## The problem

Only a step that sbx calls may be lossy, since sbx must take test steps. So a port had to turn its main loop into callbacks. A model that ported Madagascar's `sfmpiwave3` needed GNU nested functions for that.
A Fortran main program has the same trouble, and a loop on `end_step` is always exact.

## Options

| Option | Outcome |
| --- | --- |
| Rewrite the checks as a state machine, or as C++ coroutines | Not built. Every check calls the solver from deep in its own loops, so all would be rewritten |
| `solve` on a second thread | Not built. MPI may be called only from the client's thread, and the preload library and the marks of test steps belong to a thread |
| `solve` on a second stack, by Boost.Context | Not built. It would save the system calls of a switch, and add a library to libsbx |
| `solve` on a second stack, by the C library's `swapcontext` | Chosen |

The loop has no checks of its own. A test holds it to the bits and the bytes sent of `solve`.

## What a second stack needs

- `swapcontext` gives each stack its own floating-point modes and signal mask. `run::Fiber` carries both over, so that a switch acts as a call does.
  The first test also expected a mode that is set in an output task to last. It does not under `solve` either, and the manual now says so.
- An exception is caught at the top of the second stack, and thrown again from `next`.
- The sanitizers are told of each switch through weak symbols, so a sanitized client needs no sanitized sbx. The fiber's tests passed under the address and thread sanitizers, and its switch on emulated aarch64.
- Fortran's arrays are judged before the switch, since the test for a compiler's copy asks about the client's stack.

## Leaving the loop

An old loop may have an `exit` in its step, which a test state can trigger. The program then writes a test state as its result. The first version only printed a warning when the run was destroyed, and the job ended with 0.
Now a loop that is left in a test ends the job with 64, also from `MPI_Finalize` if the run is never destroyed. One that is left on the real state is like a held loop that is dropped, and gets the warning.

`end_here`, `exit` and `finish` cannot work, since the verdict needs more steps of the client's. So `finish` is refused in a task.

With no energy the loop was one on `end_step`, [until 0.6](bugs/tasks-without-energy-were-unchecked.md).

## Cost

`mpirun -n 2 python3 -m bench.languages.tasks`, on three cores of an AMD EPYC whose load was over 30. Each step is one pass over two arrays, with no exchange.
The figures are whole runs with their checks, over the steps, as medians of nine with their range. Every answer was checked.

| A rank has | Language | `solve` | Tasks |
| --- | --- | --- | --- |
| 8^3, in us | C++ | 4.5 (4.3 to 11.5) | 6.1 (5.2 to 13.2) |
| | C | 4.5 (3.7 to 5.1) | 6.1 (5.2 to 7.3) |
| | Fortran | 5.0 (4.7 to 5.5) | 6.7 (6.3 to 7.4) |
| 128^3, in ms | C++ | 17.1 (14.6 to 18.7) | 17.8 (14.5 to 18.3) |
| | C | 16.3 (13.1 to 20.1) | 16.6 (13.8 to 18.9) |
| | Fortran | 16.8 (14.7 to 20.1) | 18.1 (15.1 to 19.0) |

So a task costs 1.6 us. On the large grid the medians differ by less than the runs scatter.

## A port

`examples/own_loop.f90` adds 25 lines or fewer to a solver on FFTW-MPI. Its test strips them, and compares the two programs.
These are whole jobs under `sbx node`, on 48^3 for 1,000 steps in float64, with three machines of one rank at 25 MB/s, in turn on the same busy host.

| Program | Seconds | Fewer bytes | Worst error of its probe, over the peak |
| --- | --- | --- | --- |
| The original | 48.6, 48.5, 48.6 | | |
| With callbacks under `solve` | 11.1, 11.4, 10.9 | 16.5 times | 7.4e-5 |
| With tasks | 11.0, 11.4, 11.5 | 16.5 times | 7.4e-5 |

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Overview

A code that owns its main loop can keep it, and still get compression. sbx must take test steps, so the loop asks sbx for one *task* in each turn.
It is [`solve`](../docs/library.md#the-solver) without callbacks: the checks, the checkpoints and the bits are the same. It works under the [preload library](../docs/preload.md) too. Python has only `solve`.

`examples/own_loop.f90` is a whole port, with [ghost cells](../docs/library.md#ghost-cells), OpenMP and FFTW-MPI.
A task takes about 2 us more than a callback on a busy AMD EPYC (`mpirun -n 2 python3 -m bench.languages.tasks`).

### The rules

- **A step may be a test,** on any state and in any order. So it records nothing, and takes the time from `n`. Move `t = t + dt`, prints, files and tests for a blow-up out of it.
- The energy is asked for on states that no step has made. Work it out from the protected arrays alone, and fill any ghost cells that it reads.
- Only the output task is sure to see the real state. It is a [body](../docs/loops.md): it may add to [`Bytes`](../docs/bytes.md), keep arrays and append frames, and it changes no protected array.
- After a restart or in a second pass, output comes again for steps that have had it. Name your files by `n`, or append to a [stream](../docs/streams.md).
- All ranks get the same tasks in the same order, so any task may exchange data.
- Call `next` from one thread. In an OpenMP parallel region that is the master, with barriers around the call. Above `MPI_THREAD_FUNNELED`, the preload library takes no calls inside such a region.
- Set floating-point modes, such as flush to zero, before the loop. Each task gets them, but with no traps in a test. A change within a task does not last.
- Go on until `next` returns false. The tests that follow the last step give the run's verdict.

**To end early,** call `end_here` in an output task, on all ranks, and stay in the loop. If you leave it with `exit` or `break`, the run has not finished, and `finish` is refused.
sbx says so when the run is destroyed, or in `MPI_Finalize`. If the task was a test, the arrays hold no result, and the job then ends with 64. An exception may leave any task.
Nothing more is saved, and the same command resumes from the last checkpoint. Destroy the run before you free its arrays.

**Errors** and stops come from `next`, as they would from `solve`. In C and with Fortran's `run%next(n, status)`, the loop then ends, so test the status after it.
A task that needs an answer and gets none is refused.

### With no energy

With `energy=.false.` the run is exact unless it has a [`block_tolerance`](../docs/nonlinear.md), and the loop is one on `end_step` whose checkpoints always stand for its top. The step may be nonlinear.
sbx does not compare that solver with the store's. So it resumes only under sbx's launcher or with a fingerprint.
It gets test steps only if it has ghost cells: a few at each resume, which show that the step fills them.
