// How the preload library hands a run the MPI calls of a step. They are separate shared objects,
// each with its own copy of this code, so they meet only through these virtual functions.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>

#include "sbx/plan.hpp"

namespace sbx::exchange {

/// This rank's part in a collective all-to-all.
struct AllToAll {
  MPI_Comm comm = MPI_COMM_NULL;
  std::uint64_t comm_serial = 0;  ///< No other communicator of this process ever has it.
  const std::byte* from = nullptr;
  std::byte* to = nullptr;
  /// In ranks of `comm`. Null unless the blocks are of one type that sbx can read, in two arrays.
  const Layout* layout = nullptr;
  int value_bytes = 0;  ///< 0 if there are no blocks.
};

/// One `MPI_Sendrecv` of FFTW's, which the peer mirrors.
struct Swap {
  std::uint64_t comm_serial = 0;
  int peer = 0;  ///< Another rank of that communicator.
  const std::byte* from = nullptr;
  std::byte* to = nullptr;
  // Adjacent values.
  std::int64_t sent = 0;
  std::int64_t received = 0;
  int value_bytes = 0;
};

/// A step of a run. A call for which it returns true is done, and MPI must not see it.
class StepCalls {
 public:
  StepCalls() = default;
  StepCalls(const StepCalls&) = delete;
  StepCalls& operator=(const StepCalls&) = delete;
  virtual ~StepCalls() = default;

  /// Whether the ranks of a communicator are all the run's. If not, leave its calls alone.
  virtual bool covers(MPI_Comm comm, std::uint64_t comm_serial) = 0;
  virtual bool all_to_all(const AllToAll& call) = 0;
  virtual bool swap(const Swap& call) = 0;
  /// Waits as the run does, so that its saves move and the time does not count as work.
  virtual void wait(MPI_Request& request) = 0;
};

class Preload {
 public:
  Preload() = default;
  Preload(const Preload&) = delete;
  Preload& operator=(const Preload&) = delete;
  virtual ~Preload() = default;

  /// Ends all noise under a bound of the library's own. Returns false if it has added some.
  virtual bool yield_to_run() = 0;
  /// This thread's calls go to `step` from now on. Null means that no step is under way.
  virtual void hand_calls_to(StepCalls* step) = 0;
};

/// A function of the preload library that returns its `Preload*`, or null if it is switched off.
/// The number changes with anything in this file.
constexpr const char* kPreloadSymbol = "sbx_preload_3";

}  // namespace sbx::exchange
