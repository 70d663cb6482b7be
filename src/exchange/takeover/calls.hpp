// How the preload library hands a run the MPI calls of a step. They are separate shared objects,
// each with its own copy of this code, so they meet only through these virtual functions.
#pragma once

#include <mpi.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "sbx/plan.hpp"

namespace sbx::exchange {

/// The `value_bytes` of `MPI_BYTE`, which may hold anything.
constexpr int kUntyped = 1;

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

/// One end's name for a series of messages that MPI keeps in order.
struct Channel {
  std::uint64_t comm_name = 0;  ///< The same at both ends, and not that of another between them.
  int peer = 0;                 ///< A rank of that communicator.
  int tag = 0;
  friend auto operator<=>(const Channel&, const Channel&) = default;
};

/// One end of a message.
struct Message {
  std::uint64_t comm_serial = 0;
  Channel channel;
  std::uint64_t number = 0;  ///< Of those before it on the channel, in this direction, ever.
  std::int64_t bytes = 0;
  int value_bytes = 0;         ///< 0 unless it is adjacent values of a type that sbx can read.
  bool may_be_probed = false;  ///< Then it must be left to MPI, where a probe can see it.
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

  /// `data` is free again at once.
  virtual bool send(const Message& message, const std::byte* data) = 0;
  /// Calls `arrived` once the values are in `data`: from `poll`, and before the step ends.
  virtual bool receive(const Message& message, std::byte* data, std::function<void()> arrived) = 0;
  virtual void poll() = 0;
  /// Polls meanwhile.
  virtual void wait_until(const std::function<bool()>& done) = 0;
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
constexpr const char* kPreloadSymbol = "sbx_preload_1";

}  // namespace sbx::exchange
