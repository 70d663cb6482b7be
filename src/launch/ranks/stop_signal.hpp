#pragma once

#include <csignal>
#include <set>
#include <utility>

#include "launch/ranks/pulse_reader.hpp"

namespace sbx::launch {

/// Passes one request to stop on to the ranks, once to each. The signal kills a script around a
/// rank, and a rank outside a Run that others may need for their save. So those get it last.
class StopSignal {
 public:
  explicit StopSignal(int number) : number_(number) {}

  [[nodiscard]] int number() const { return number_; }
  /// To the ranks in Runs, or `to_all`. Returns whether there are any such.
  bool send(bool to_all, const PulseReader& pulses, const PulseSample& last) {
    const std::set<pid_t> ranks = to_all ? pulses.live_ranks() : pulses.ranks_in_runs(last);
    for (const pid_t rank : ranks) {
      if (sent_.insert(rank).second) kill(rank, number_);
    }
    return !ranks.empty();
  }
  /// True once, for the caller to signal the process that started the ranks.
  [[nodiscard]] bool is_due_to_parent() { return std::exchange(is_due_to_parent_, false); }

 private:
  int number_;
  std::set<pid_t> sent_;
  bool is_due_to_parent_ = true;
};

}  // namespace sbx::launch
