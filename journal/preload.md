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

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Under a Run

Give your solver to [`Run::solve`](../docs/library.md) or [the loop of tasks](../docs/tasks.md), and make no plans. The transposes of the first step
become plans, and each later one is known by its place in the step. The run's tolerance covers them, and they get
no noise until sbx has found the step to be linear. Calls outside a step, and all calls on a fast link, go straight to MPI.
With an `after_step` or a held loop, [declare the step's inputs](../docs/inputs.md), or the transposes get no noise.
If the step makes no exchange that sbx can take, sbx says so once, and the run goes on uncompressed.

A call is taken only if every rank makes it on the thread of its run. Above `MPI_THREAD_FUNNELED`, where mpi4py starts, a pool may give it to
any thread, so the ranks vote before each call, also with no Run. Once they have differed, that communicator's calls stay with MPI. So do those inside an OpenMP parallel region.

| Taken | Left to MPI |
| --- | --- |
| `MPI_Alltoall`, `MPI_Alltoallv` and `MPI_Alltoallw`, with contiguous, vector or subarray types | `MPI_IN_PLACE`, non-blocking collectives, intercommunicators, MPI 4's large-count calls |
| The `MPI_Sendrecv` calls that a shared `libfftw3_mpi` or `libfftw3f_mpi` transposes with | Every other point-to-point message, such as a halo, and those of a static FFTW |
| 32-bit and 64-bit reals and complex numbers | Other types, and a call whose arguments have changed |

It is tested with FFTW-MPI, in and out of place, and with mpi4py-fft. With heFFTe, choose `alltoall` or `alltoallv`, since
its `p2p` modes are left to MPI.

Most libraries hand over flat blocks. sbx finds their rows and planes from the values, and which axes are spectra.

Some libraries, such as P3DFFT, send reals as `MPI_BYTE`. sbx cannot tell those from integers, so it leaves them alone
unless you set `SBX_BYTES` to `float32` or `float64`. Set it only if every all-to-all of `MPI_BYTE` that sbx may take holds such
reals: any other bytes would get noise too. It applies with no Run as well.

### With no Run

By default the library is then lossless. You may set a bound, but **it holds for each call, not for the run.** A program
that has libsbx loaded ignores the bound: give its run a [`block_tolerance`](../docs/nonlinear.md), which comes with checkpoints. The variables must be the same on all ranks.

| Variable | Meaning |
| --- | --- |
| `SBX_RELATIVE_ERROR` | A call's rms error over the rms of its values |
| `SBX_ABSOLUTE_ERROR` | A cap on each real's error |
| `SBX_PLANES` | Shapes for flat blocks, in place of those that sbx finds, such as `12x98,9x98`: rows by reals |
| `SBX_MEMORY_MB` | History for each rank and communicator. Default: 1 MB and twice a call |
| `SBX_COMPRESS` | `auto`, `always`, or `off`, which also applies under a Run |

The library times a communicator's first 128 calls, or 12 under a bound. It then compresses if a call brings a rank
at least 32 kB and the link gives under 100 MB/s, or 300 under a bound. It takes the all-to-all calls above. It takes
FFTW's `MPI_Sendrecv` only under a bound, on up to 64 ranks, and for up to 256 pairs of a transpose and a peer on each rank. Calls with the
same arguments share one history, so several fields need a Run. `MPI_Finalize` prints a summary.

### Speed

scripts/build all
    /usr/bin/python3 -m bench.preload --size 100 --steps 600 run    # or --size 96 --in-place

A float32 wave solver on FFTW-MPI, under a Run with a budget of 50,000 steps, against plain MPI. It has 8 ranks on 4
machines of [the rig](../docs/performance.md#method) at 25 MB/s a rank, on a 32-core AMD EPYC. The times include the checks, and the
host had other work.

| Grid | FFTW's calls | Fewer bytes | Times as fast: median, worst of 3 |
| --- | --- | --- | --- |
| 100^3, out of place | All-to-all | 6.4x | 4.23, 4.13 |
| 96^3, in place | `MPI_Sendrecv`, one peer at a time | 7.2x | 3.15, 2.99 |

Those figures are of version 0.3. On 78^3 and four machines of one rank, this version sends 9.2 times fewer bytes, where 0.3 sent 6.2.
