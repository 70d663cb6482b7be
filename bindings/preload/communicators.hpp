// What a run needs to know of the program's communicators, kept as an attribute of each.
#pragma once

#include <mpi.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

namespace sbx::preload {

enum class Direction : std::uint8_t { out, in };

class Known {
 public:
  /// Null for an intercommunicator, and before `begin`.
  static Known* of(MPI_Comm comm);
  /// After `MPI_Init`.
  static void begin();
  /// `child`, which may be null, was made by a call that is collective over `parent`.
  static void note_child(MPI_Comm parent, MPI_Comm child);

  /// No other communicator of this process ever has it.
  [[nodiscard]] std::uint64_t serial() const { return serial_; }
  /// The same on all its ranks, since it comes from its line of descent. Its siblings from one
  /// split share it, but no rank. 0 if the descent is unknown, as it is for sbx's own.
  [[nodiscard]] std::uint64_t name() const { return name_; }

  /// Counts a message, and returns how many the channel had before. Nothing if it keeps no count.
  std::optional<std::uint64_t> count(Direction direction, int peer, int tag);
  /// A probe cannot see a message that a run has taken over.
  void note_probe() { probed_ = true; }
  [[nodiscard]] bool probed() const { return probed_; }

 private:
  Known();

  std::uint64_t serial_;
  std::uint64_t name_ = 0;
  std::uint64_t children_ = 0;
  std::atomic<bool> probed_ = false;
  std::mutex mutex_;
  std::map<std::pair<int, int>, std::array<std::uint64_t, 2>> counts_;
};

}  // namespace sbx::preload
