# An FFT library's transposes under a run

## The problem

The lab's solver probably leaves its transposes to a library. The preload library saw those calls but knew of no
step, so it had a bound for each call and no tolerance, guessed the fields from the data, missed heFFTe's
point-to-point modes, and added noise beside a run that reported none.

## A script

The calls of one step are recorded, and made into plans when it ends, where all ranks meet. Later calls are known by
their place. The logic is in libsbx and the preload library only describes calls, since each has its own copy of the
exchange and only one may own the run's state.

## How ranks agree on an all-to-all

| Option | Outcome |
| --- | --- |
| Each compares its own arguments with the script | Hangs when counts change on some ranks only |
| Vote, then exchange, as with no run | A reduction before every transpose: several ms where a round trip takes 2 |
| Decide pair by pair, and send the rest by messages | Not built. It replaces MPI's collective for any unknown call |
| **Vote during the exchange** | Chosen. After a lost vote MPI repeats the call, and dissenters first play along with zeros |

## How they agree on a message

| Option | Outcome |
| --- | --- |
| A communicator for each pair, if the caller is in libfftw3_mpi | Kept for programs with no run. It fails for a static FFTW, heFFTe and over 64 ranks, and each pair would be a use to measure |
| Send the frame in the message's place | Not built. Every receive must then be inspected, and a probe sees a wrong length |
| **The n-th message on a channel** | Chosen. MPI's own order makes both ends agree, with no vote |

That needs one name for a communicator at both ends, with no collective to agree on it. The name is a hash of the
line of descent. Messages are counted from the start of the process, and the count is in the frame's checksum. So a
message that spans two steps is never taken, and a program that later departs from that halts or hangs, but gets no wrong data.

A step with more or fewer calls may have put noise on the wrong ones. We first reported that a step late, to save a
reduction. But the checks then price the wrong step, so it now waits, unless every call spans the whole run.

## Bytes

Noise on integers could crash the solver before any check saw it. So `MPI_BYTE` is taken only if every word of the
recorded step is 0 or a real far from the ends of the range. The checks then measure it like any use.

## Shape

FFTW's blocks are flat. 96^3 on four ranks, 200 steps, times fewer bytes:

| Taken as | Flat | With the true planes |
| --- | --- | --- |
| Real space | 5.14 | 4.24 |
| Complex pairs | 5.30 | 4.25 |
| Wavenumbers along the rows | 5.46 | 5.63 |

We had expected planes to help, as they did the old codec. Stating them is now left to programs with no run.

## What was deleted

The search for a period in the data (last in commit 6c14728). A program with no run that sends three fields through
one call loses by it: [preload.md](preload.md) measured 8.9x with the period and 3.6x without. A run gives it back.

## FFTW

The first measurement gave 2.5x, as `auto` stayed packed ([auto.md](auto.md)). It is now 4.07x out of place and 2.63x in
place. There each swap is encoded, sent and decoded before the next begins, so the link and the codec never overlap.
Chunks of a message would overlap, but these messages are one chunk each.

Over a real 50,000 steps in float32 (32^3, three ranks, `always`, resumed at steps 12,000 and 30,000) the error in the
energy norm was 8.8e-4, estimated 8.9e-4, and the energy differed by 4e-6. The in-place run had the same error in u.

## Other libraries

Built from their own sources, with a small wave solver on each. 64^3 on 8 ranks and 4 machines at 25 MB/s, 300 steps,
checks included; single runs on a host with more work than cores. All errors were 1.6e-5.

| Library | Uses | Fewer bytes | Sooner |
| --- | --- | --- | --- |
| heFFTe 2.4.1, pencils, `alltoallv` | 2 | 4.0x | 1.5x |
| pencils, `p2p` | 2 | 4.0x | 1.5x |
| bricks, `p2p_plined` | 4 | 2.3x | 1.7x |
| bricks, `alltoall` (400 steps) | 6 | 2.5x | 2.0x |
| 2DECOMP&FFT 2.0.4, float64, its own FFT | | 8.8x | 2.7x |

Bricks need more uses, which probably share too little memory. 2DECOMP&FFT's head of August 2025 crashed in its first
transform in our program, with or without the preload library; we did not find why.
