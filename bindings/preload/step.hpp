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

/// Whether this thread is in a run's step, and so is the caller on every other rank.
bool in_step();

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
