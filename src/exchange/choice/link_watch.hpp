// Checks that the link is still slow while the steps go on, which spares a timing that stops them.
// Each machine's first rank sends a train of messages to that of the next, which notes their pace.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/stopwatch.hpp"
#include "comm/wait.hpp"
#include "exchange/context.hpp"

namespace sbx::exchange {

/// Every rank calls `start`, `vote` and `still_slow` in turn, with steps between them.
class LinkWatch {
 public:
  /// How long a train should take.
  static constexpr double kTrainS = 8e-3;

  explicit LinkWatch(Context& context);
  LinkWatch(const LinkWatch&) = delete;
  LinkWatch& operator=(const LinkWatch&) = delete;
  ~LinkWatch();

  /// `s_per_byte` is the link's time for each byte that a rank sends, as it was last timed.
  void start(double s_per_byte);
  [[nodiscard]] bool has_started() const { return started_; }
  /// Starts to share what was seen, so that `still_slow` need not wait.
  void vote();
  /// Whether most machines saw their train take nearly that long. A rank that seldom polls sees
  /// nothing, so "no" proves nothing. It is "no" too if no train was started.
  bool still_slow();

 private:
  /// Returns whether a message has come.
  bool look();

  Context* context_;
  std::vector<int> firsts_;  ///< The first rank of each machine.
  double ranks_a_machine_ = 1;

  bool started_ = false;
  bool voted_ = false;
  double message_s_ = 0;  ///< Expected.
  Buffer train_;          ///< The one message that is sent again and again, and those that come.
  std::vector<comm::Request> sends_;
  std::vector<comm::Request> receives_;
  std::size_t arrived_ = 0;
  std::size_t arrived_untimed_ = 0;
  std::optional<base::Stopwatch> watch_;
  std::array<int, 1> votes_{};
  comm::Request voting_;
  std::optional<comm::Hook> hook_;
};

}  // namespace sbx::exchange
