// What is known of the program's communicators, kept as an attribute of each.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <map>
#include <mutex>

namespace sbx::preload {

/// Ranks of another job, spawned or connected to, may not be preloaded.
bool within_this_job(MPI_Comm comm);

/// The votes on whether a run may take the calls that some ranks share. All of them hold the same.
struct Poll {
  std::int64_t calls_to_skip = 0;
  bool is_closed = false;  ///< No run gets any more of these calls.
};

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
  /// Of the swaps with `peer`, or for `MPI_PROC_NULL` of the collectives. MPI's rules keep two
  /// threads from making those at once, and FFTW's from using one plan.
  Poll& poll(MPI_Comm comm, int peer);

 private:
  Known();

  std::uint64_t serial_;
  std::once_flag first_call_;
  bool fftw_ = false;
  std::map<int, Poll> polls_;
};

}  // namespace sbx::preload
