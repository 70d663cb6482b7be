// What is known of the program's communicators, kept as an attribute of each.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <map>
#include <mutex>

namespace sbx::preload {

/// Ranks of another job, spawned or connected to, may not be preloaded.
bool within_this_job(MPI_Comm comm);

class Known {
 public:
  /// Null for an intercommunicator, and before `begin`.
  static Known* of(MPI_Comm comm);
  /// After `MPI_Init`.
  static void begin();

  /// No other communicator of this process ever has it.
  [[nodiscard]] std::uint64_t serial() const { return serial_; }
  /// Whether it is one of FFTW's private ones, given the address that an `MPI_Sendrecv` on it was
  /// made from. Only there is the far end of that call known to be the same call.
  bool belongs_to_fftw(const void* caller);
  /// Whether no run may take the swaps with `peer` any more, or for `MPI_PROC_NULL` the
  /// collectives. MPI's rules keep two threads from making those at once, and FFTW's from using one
  /// plan.
  bool& is_closed(MPI_Comm comm, int peer);

 private:
  Known();

  std::uint64_t serial_;
  std::once_flag first_call_;
  bool fftw_ = false;
  std::map<int, bool> closed_;
};

}  // namespace sbx::preload
