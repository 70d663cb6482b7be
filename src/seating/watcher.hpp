// Times the machines among a run's steps, and tells when a restart on other seats would pay.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "seating/load_meter.hpp"

namespace sbx::seating {

/// What a reading has shown. The same on every rank.
struct Finding {
  double step_s = 0;
  double median_s = 0;  ///< Of the machines' own work and transport in a step.
  double slowest_s = 0;
  std::optional<Move> move{};
  /// For each of the few slowest machines, from the slowest on: its first rank, and its time.
  std::vector<int> slow_ranks{};
  std::vector<double> slow_s{};

  static auto fields(auto& s) {
    return std::tie(s.step_s, s.median_s, s.slowest_s, s.move, s.slow_ranks, s.slow_s);
  }
};

/// Every call is collective, over all the job's ranks.
class Watcher {
 public:
  /// All give the same `step_s`.
  Watcher(const comm::Communicator& comm, double step_s);

  /// It calls `outlook` and MPI only at the end of a reading. A move that it returns must be made.
  std::optional<Finding> after_step(const std::function<Outlook()>& outlook);
  /// On rank 0, the first rank of each of `Policy::slow_machines`. Not collective.
  [[nodiscard]] std::vector<int> slow_ranks() const;

 private:
  [[nodiscard]] int first_rank_of(int machine) const;
  Finding conclude(Reading reading, const Outlook& outlook);

  comm::Communicator comm_;
  std::vector<int> machine_of_rank_;
  Policy policy_;  ///< Rank 0's counts.
  double step_s_;
  std::int64_t pause_ = 1;
  std::int64_t window_;
  std::int64_t steps_ = 0;  ///< Since the last reading.
  std::unique_ptr<LoadMeter> meter_;
};

}  // namespace sbx::seating
