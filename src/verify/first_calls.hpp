// The sweep calls most steps once, with local copies for their exchanges. A step that keeps such a
// copy leaves that exchange out of its next call, which is the real one. See
// journal/bugs/cache-filled-in-the-sweep.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

class FirstCalls {
 public:
  /// The sweep has called step `n`, which made so many exchanges.
  void note_call(std::int64_t n, std::size_t exchanges);
  /// It sent what step `model` did, which the sweep has called twice.
  void note_model(std::int64_t n, std::int64_t model);
  void note_real_step(std::int64_t n, std::size_t exchanges);

  /// The real steps since the last call that made fewer exchanges on any rank. Collective.
  std::vector<std::int64_t> take_suspects(const comm::Communicator& comm);
  /// An iteration may have ended sooner on the real state, so each is held to its model on one
  /// probe. Collective.
  void require_nothing_kept(const LocalSteps& local, std::span<const std::int64_t> suspects) const;

 private:
  struct Call {
    std::size_t exchanges = 0;
    std::optional<std::int64_t> model{};
  };

  Call& call(std::int64_t n);

  std::vector<Call> calls_;
  std::vector<std::int64_t> suspects_;
};

[[noreturn]] void refuse_kept_exchange(std::int64_t step);

}  // namespace sbx::run
