# The preload library

This is the library with no run. [takeover.md](takeover.md) has its use under one, which replaced the search for a period.

## The problem

An unmodified program gives us nothing but its MPI calls: no plan, no step, no sensitivity. Each rank
sees only its own arguments, and they differ. Yet all ranks of a communicator must take the same way
in every call, or the job hangs, and a program that cannot gain must not pay 3%. The figures below
are from `python3 -m bench.preload`, as docs/preload.md describes, unless they say otherwise.

## How the ranks agree

| Option | Outcome |
| --- | --- |
| Each rank decides from its own arguments | Wrong: one rank's indexed type, or its empty share, splits the ranks |
| A vote in every call | Not built: it doubles a small call, whose cost is one round trip |
| Frames that describe themselves, so that no agreement is needed | Not built: it replaces MPI's own algorithms for small calls and fast links, and loses to them |
| Reviews at fixed call counts, and a vote in every call only once the link is known to be slow | Chosen |

The call count is the one thing that all ranks know for free. So a review takes place at a count,
sums time and bytes, and feeds a state machine that every rank runs alike. Between reviews a call pays
for a lookup and two counters. MPI's attribute lookup alone made a 1 us call 3.7 to 3.9% slower; with
the last answer remembered, that is 1.0 to 1.2%.

The vote also sums a digest of each rank's layout. That sum names the call, so a change on two ranks
gives a new plan on all of them.

## Fortran

The usual way is a wrapper for each Fortran symbol: several spellings, `mpi_f08`'s own names, and each
MPI's own sentinel for `MPI_IN_PLACE`. But those layers end in the C library's `MPI_` or `PMPI_`
functions. Defining both names takes them all with no Fortran-specific code, under Open MPI and MPICH.

## A call's place in the sequence

We first meant to find the period in the sequence of arguments. But a pencil library sends three
velocity components through the same buffers with the same arguments, and that sequence has period 1.
Only the data tells them apart, so each call leaves 256 samples, and the period is the lag at which
they match. Counting for each layout apart keeps an occasional other call from shifting the phase.

On `tests/preload/pencil_fft.py` (mpi4py-fft, three fields, 100 steps, relative error 1e-5, 50 MB of
history) the data shrank 8.9x with the period found, and 3.6x with it forced to 1.

## FFTW: the wrong guess

We believed that out-of-place FFTW calls `MPI_Alltoall`. The first benchmark, 96^3 on 8 ranks, made not
one such call. What Debian's FFTW 3.3.10 chose for out-of-place real transforms:

| Flags | 96^3 on 4 or 8 ranks, 98^3 on 7 | 100^3 on 8 (uneven) |
| --- | --- | --- |
| `FFTW_ESTIMATE` | `MPI_Sendrecv` | `MPI_Sendrecv` |
| with `FFTW_DESTROY_INPUT` | `MPI_Sendrecv` | all-to-all |
| `FFTW_MEASURE`, with that flag | `MPI_Sendrecv`, wholly or in part | all-to-all |

So most FFTW programs would have gained nothing. Steering the planner needs its internals, and in-place
plans have no other choice. Instead an `MPI_Sendrecv` that FFTW itself makes becomes an all-to-all on a
communicator of those two ranks, and the rest of the library is used unchanged.

The first version of that was 1.67x, 0.92x and 2.48x as fast in three single runs with different
settings, on a loaded host. A pair's time includes waiting for other pairs, so some gave up, and the
others then waited for those. Their tuners, which judge by the whole step, also disturbed each other.
Under a bound a route now gives up only when it is twice as slow as MPI, and a pair always uses the
best codec. Three repeats then gave 2.27 to 2.33x.

Pairs still gain half as much as whole calls: they go one after another, with little overlap.

## Shape

Subarray types carry their shape, and a flat end of a block adopts the other end's. FFTW's blocks are
flat. Stating their planes raised the ratio from 5.4 to 6.0, and for pairs from 2.9 to 3.05. We expected
more. At that gain, finding the shape from the data was not built.

## The bound

A forward and a backward FFT differ in scale by the size of the grid, so one absolute bound fits few
programs. The relative bound needs the rms of the whole call, which rides on the vote.
