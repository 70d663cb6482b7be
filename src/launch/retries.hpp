#pragma once

#include <algorithm>
#include <string>

#include "launch/membership/decision.hpp"

namespace sbx::launch {

/// A start of `sbx supervise` that has ended with a code that is not final.
struct FailedStart {
  std::string cause{};
  Position reached{};
  Carried carried{};
  bool has_launched = true;   ///< Ranks began, and were not left waiting for the others to.
  bool has_finished = false;  ///< Some did, so a script may skip them from now on.
  bool was_killed = false;    ///< From outside, or with a host.
  bool may_be_bug = true;     ///< sbx did not halt it.
};

/// When a supervisor starts again, and when it gives up. See journal/whom-a-supervisor-blames.md.
class Retries {
 public:
  /// Returns whether the fault counts as the program's.
  bool count(const FailedStart& start) {
    // A command that has never launched may be mistyped. One that has now lacks a machine.
    const bool lacks_machine = can_launch_ && !start.has_launched;
    if (start.has_launched) can_launch_ = !start.has_finished;
    const bool own_fault = !start.was_killed && !lacks_machine;
    const Gain gain = best_.advance(start.reached, start.carried, !own_fault);
    if (gain == Gain::some) strikes_ = 0;
    const bool is_repeated_bug = gain == Gain::none && start.cause == last_cause_ &&
                                 start.reached.runs > 0 && start.may_be_bug;
    const int weight = is_repeated_bug ? kStrikesPerRepeatedBug : kStrikesPerFailure;
    strikes_ += own_fault && gain != Gain::perhaps ? weight : 1;
    launch_pause_ =
        lacks_machine ? std::clamp(2 * launch_pause_, kPause, kLongestPause) : Time::zero();
    last_cause_ = start.cause;
    return own_fault;
  }

  [[nodiscard]] int failures() const { return strikes_ / kStrikesPerFailure; }
  [[nodiscard]] Time pause() const { return std::max(failures() * kPause, launch_pause_); }
  [[nodiscard]] std::int64_t best_step() const { return best_.step; }
  [[nodiscard]] const std::string& last_cause() const { return last_cause_; }

 private:
  static constexpr Time kPause{250};
  /// The default 40 launches then outlast a reboot, and the 300 s in which Slurm misses a node.
  static constexpr Time kLongestPause{15'000};

  Position best_;
  int strikes_ = 0;
  bool can_launch_ = false;
  Time launch_pause_{0};
  std::string last_cause_;
};

}  // namespace sbx::launch
