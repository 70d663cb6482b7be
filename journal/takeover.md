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

## Which messages are taken

| Option | Outcome |
| --- | --- |
| A communicator for each pair, if the caller is in libfftw3_mpi | Kept for programs with no run. It fails over 64 ranks, and each pair would be a use to measure |
| Send the frame in the message's place | Not built. Every receive must then be inspected, and a probe sees a wrong length |
| Any message, known as the n-th on its channel | Released in 0.2, and deleted |
| **Only FFTW's `MPI_Sendrecv`, known by its caller, with one plan for each transpose** | Chosen |

We believed that MPI's own order would make both ends of any message agree, with no vote. It does only if sbx sees every way
to send, receive and wait, and we had wrapped 19 calls. Clients found the rest. A synchronous send overtook a taken one with
the same tag, so two halos changed places and the error was 1,170 times the tolerance. A loop on `MPI_Request_get_status`
never saw its halo arrive, and four other legal uses hung. A halo's noise also reached the traces. Each could have had
another wrapper, but the list has no end.

FFTW's swap has none of these doubts. It is blocking, its communicator is private, its peer makes the same call, and its sizes
are fixed by the FFTW plan. So a swap is known by its communicator, its peer and the number of swaps before it in the step.
The 19 wrappers, the names of communicators and the matching of ends all went. A static FFTW and heFFTe's `p2p` modes are no
longer compressed, and a step that gives sbx nothing now says so.

The swaps have their own list of transposes. FFTW leaves ranks with no planes out of them, but not out of an all-to-all,
so in one list the n-th transposes of two ranks would differ.

A step with more or fewer calls may have put noise on the wrong ones. We first reported that a step late, to save a
reduction. But the checks then price the wrong step, so it now waits, unless every call spans the whole run.

## Bytes

Noise on integers can crash the solver before any check sees it. Release 0.2 took `MPI_BYTE` if every word of the recorded
step was 0 or a real far from the ends of the range. That guess failed both ways. Records of an int32 index and a float32
value each passed for a double, and the noise on the indices crashed the solver. A solver that started at rest showed only zeros, and
sent 1.1 times fewer bytes where `MPI_DOUBLE` gave 11.7. Now the user states the type in `SBX_BYTES`, and that solver gets 11.7.

## One engine for both uses

A review counted 400 lines that serve only programs with no run, and we looked at running those through the script too, with
each call as a step. We did not build it. Both uses already share the exchanger, the datatypes, the shapes and the test for
FFTW. Only `engine.cpp`, about 130 lines, resembles the script, and it must vote before the exchange, since a relative bound needs
the whole call's rms. The rest decides when to stand aside with no steps to go by, which keeps a small call's cost near 1%
([preload.md](preload.md)). It can go only together with that use.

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

The first measurement gave 2.5x, as `auto` stayed packed ([auto.md](auto.md)). Release 0.2 had 4.07x out of place and 2.63x in
place. With only FFTW's swaps taken we measured 4.23x and 3.15x, on a host with other work, so we claim only that nothing was lost.
In place each swap is encoded, sent and decoded before the next begins, so the link and the codec never overlap.
Chunks of a message would overlap, but these messages are one chunk each.

Over a real 50,000 steps in float32 (32^3, three ranks, `always`, resumed at steps 12,000 and 30,000) the error in the
energy norm was 8.8e-4, estimated 8.9e-4, and the energy differed by 4e-6. The in-place run had the same error in u.

## Other libraries

These figures are from 0.2, which still took the `p2p` modes. Built from their own sources, with a small wave solver on each. 64^3 on 8 ranks and 4 machines at 25 MB/s, 300 steps,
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
