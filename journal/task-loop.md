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

- `swapcontext` gives each stack its own floating-point modes and signal mask. `base::Fiber` carries both over, so that a switch acts as a call does.
  The first test also expected a mode that is set in an output task to last. It does not under `solve` either, and the manual now says so.
- An exception is caught at the top of the second stack, and thrown again from `next`.
- The sanitizers are told of each switch through weak symbols, so a sanitized client needs no sanitized sbx. The fiber's tests passed under the address and thread sanitizers, and its switch on emulated aarch64.
- Fortran's arrays are judged before the switch, since the test for a compiler's copy asks about the client's stack.

## Leaving the loop

An old loop may have an `exit` in its step, which a test state can trigger. The program then writes a test state as its result. The first version only printed a warning when the run was destroyed, and the job ended with 0.
Now a loop that is left in a test ends the job with 64, also from `MPI_Finalize` if the run is never destroyed. One that is left on the real state is like a held loop that is dropped, and gets the warning.

`end_here`, `exit` and `finish` cannot work, since the verdict needs more steps of the client's. So `finish` is refused in a task.

With no energy the loop is one on `end_step`. An `end_here` in its output task is held back until that step has been booked.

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
