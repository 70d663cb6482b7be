// A thread has one unfinished run. Runs that overlap on different threads have no order that all
// ranks agree on, so they may share neither a store nor protected memory.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "comm/communicator.hpp"
#include "record/state.hpp"
#include "sbx/options.hpp"

namespace sbx::run {

/// One for each run, from its restore to its end.
class ThreadClaim {
 public:
  ThreadClaim() = default;
  ThreadClaim(const ThreadClaim&) = delete;
  ThreadClaim& operator=(const ThreadClaim&) = delete;
  ~ThreadClaim() { release(); }

  /// Throws `Exit::bad_input` on all ranks if this thread has a claim on any, or another has the
  /// same. `stores` says whether this run has a store.
  void take(const comm::Communicator& comm, const CheckpointOptions& options, bool stores,
            State& state);
  void release();

 private:
  struct Memory {
    std::string item;
    std::span<const std::byte> bytes;
    bool moves = false;
  };

  [[nodiscard]] std::string why_in_conflict(const ThreadClaim& earlier) const;

  std::thread::id thread_;
  /// Its folder, or with none its fingerprint.
  std::optional<std::pair<std::string, std::string>> store_;
  std::vector<Memory> arrays_;
};

}  // namespace sbx::run
