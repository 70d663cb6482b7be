#pragma once

#include <optional>

#include "base/stopwatch.hpp"
#include "comm/communicator.hpp"
#include "comm/wait.hpp"

namespace sbx::comm {

/// An error on one rank would leave the others waiting for ever, if its program goes on. So that
/// rank tells them as it leaves, and their waits throw `Exit::halted`. Work that was begun later,
/// such as an inner run on some of the ranks, may end first.
class PeerFailure {
 public:
  explicit PeerFailure(const Communicator& comm);
  PeerFailure(const PeerFailure&) = delete;
  PeerFailure& operator=(const PeerFailure&) = delete;
  ~PeerFailure() { stop_listening(); }

  /// Tells the others. Not collective, and never throws.
  void leave() noexcept;
  /// This rank needs the others no more.
  void stop_listening();
  /// Its patience grows with the time between these calls.
  void note_step();

 private:
  [[nodiscard]] double patience_s() const;
  bool listen();

  const Communicator* comm_;
  bool is_listening_ = true;
  bool has_told_ = false;
  base::Stopwatch since_poll_;
  std::optional<base::Stopwatch> since_news_;
  std::optional<base::Stopwatch> since_step_;
  double step_s_ = 0;
  Hook hook_;
};

}  // namespace sbx::comm
