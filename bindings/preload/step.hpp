// Hands the calls that a thread makes during a step to the run whose step it is.
#pragma once

#include <mpi.h>

#include "exchange/takeover/calls.hpp"
#include "preload/call.hpp"

namespace sbx::preload {

/// What a run finds.
exchange::Preload& preload_for_runs();

/// Whether a run has begun or, as its library is loaded, may. Nothing else may then add noise.
bool yields_to_runs();
void note_noise();

/// After `MPI_Init`. Collective over `MPI_COMM_WORLD`.
void agree_on_threads();
/// Whether `in_step` could hold, or has to ask other ranks.
bool may_be_in_step();
/// Whether this thread is in a run's step, and so is the caller on every other rank of `comm`.
/// Each of them must ask once a call. With a `peer`, those are the two ends of one of FFTW's swaps.
bool in_step(MPI_Comm comm, int peer = MPI_PROC_NULL);

/// One half of an `MPI_Sendrecv`.
struct End {
  const void* buffer = nullptr;
  int count = 0;
  MPI_Datatype type = MPI_DATATYPE_NULL;
};

// In a step. Each returns whether the run has taken the call.
bool run_takes(const Call& call, int bytes_hold);
/// `comm` is FFTW's.
bool run_takes_swap(const End& out, const End& in, int peer, MPI_Comm comm);

}  // namespace sbx::preload
