// Hands the calls that a thread makes during a step to the run whose step it is.
#pragma once

#include <mpi.h>

#include <functional>
#include <span>

#include "exchange/takeover/calls.hpp"
#include "preload/call.hpp"

namespace sbx::preload {

/// What a run finds.
exchange::Preload& preload_for_runs();

/// Whether a run has begun or, as its library is loaded, may. Nothing else may then add noise.
bool yields_to_runs();
void note_noise();

/// Whether this thread is in a run's step.
bool in_step();

/// One end of a point-to-point message.
struct End {
  const void* buffer = nullptr;
  int count = 0;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  int peer = 0;
  int tag = 0;
  MPI_Comm comm = MPI_COMM_NULL;
};

// Each returns whether the run has taken the call. They must see every call, in a step or not.
bool run_takes(const Call& call);
bool run_takes_send(const End& end);
/// If it does, `request` stands for the message.
bool run_takes_receive(const End& end, MPI_Request* request);

/// Whether one of these is a receive that the run has yet to complete. It does so only in the
/// two calls below, and as the step ends.
bool any_pending(std::span<const MPI_Request> requests);
void poll_run();
void poll_run_until(const std::function<bool()>& done);

}  // namespace sbx::preload
