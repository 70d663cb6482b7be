// Timers and signals reach the ranks at different times, yet all must save at the same step. So a
// reduction is always under way in the background, and every rank takes its result at one step.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// The agreed value of each is the highest that any rank gave.
struct Proposal {
  bool save = false;
  bool stop = false;
  bool restart = false;  ///< Stop, but on the same machines, which need no archive.
  bool halt = false;
  std::int64_t saved_count = 0;
  double ratio = 0;
  bool hurry = false;  ///< A save is due, and waits for the copies that are under way.
};

class Agreement {
 public:
  Agreement(const comm::Communicator& comm, int most_steps_per_round)
      : comm_(&comm), most_steps_per_round_(most_steps_per_round) {}
  Agreement(const Agreement&) = delete;
  Agreement& operator=(const Agreement&) = delete;
  ~Agreement() = default;

  /// Whether no round is under way.
  bool idle() const { return values_.empty(); }
  void propose(const Proposal& proposal, double now_s);
  /// Call it once a step. It gives the round's result at the same step on every rank.
  std::optional<Proposal> step();
  /// A save has begun, which meets any wish for one in the round that is under way.
  void drop_save() { has_saved_ = true; }
  /// Ends the round that is under way, if any.
  void finish();

  /// How long a step and a round take, on the slowest rank.
  double step_s() const { return step_s_; }
  /// The same over all rounds.
  std::int64_t timed_steps() const { return timed_steps_; }
  double timed_s() const { return timed_s_; }
  double round_s() const { return step_s_ * steps_per_round_; }

 private:
  const comm::Communicator* comm_;
  int most_steps_per_round_;
  std::vector<double> values_;
  comm::Request request_;
  int steps_per_round_ = 1;
  int steps_taken_ = 0;
  bool has_saved_ = false;
  double proposed_s_ = 0;
  double step_s_ = 0;
  int steps_in_proposal_ = 0;
  std::int64_t timed_steps_ = 0;
  double timed_s_ = 0;
};

}  // namespace sbx::checkpoint
