#pragma once

#include <cstdint>
#include <vector>

namespace sbx::checkpoint {

/// Adds the step that a failure has sent the run back to, and forgets the oldest.
void note_failure(std::vector<std::int64_t>& steps, std::int64_t step);

/// Where a run stands, and how long some of this start's steps took.
struct StepRate {
  std::int64_t step = 0;
  std::int64_t timed_steps = 0;
  double timed_s = 0;
  bool is_stepping = false;  ///< Then some steps will soon have been timed.
  double tested_s = 0;       ///< In an audit or a verdict, since the last step.
};

/// The time from one save to the next: Young's `sqrt(2 C M)`, for a save's cost `C` and the mean
/// time `M` between the run's failures, and never more than the user's. While failures have come
/// but give no rate, a start saves early, and then each time it has grown half as old again. Dear
/// checks are saved at once. After those, or on many machines, `M` goes by their number, or after a
/// failure by the start's own age. See journal/youngs-rule.md.
class Interval {
 public:
  /// `every_s` of 0 means not by the clock. The others are those of `FailedStarts`.
  explicit Interval(double every_s, std::int64_t failures = 0, std::int64_t fruitless = 0,
                    std::vector<std::int64_t> failure_steps = {});

  /// The first step has come so long after the restore, whose checkpoint may have all that the
  /// checks have found.
  void note_first_step(double checks_s, bool are_saved) {
    checks_s_ = checks_s;
    are_checks_saved_ = are_saved;
  }
  /// A checkpoint with test states may be many times as large as one without. Until a start has
  /// made one, the time of its restore is all that tells what that costs.
  void note_restore(double restore_s);
  void note_machines(std::int64_t machines) { machines_ = machines; }
  /// A save and its checks have held the steps up for so long.
  void note_pause(double pause_s) { pause_s_ = pause_s; }
  /// After a save that began `age_s` after the first step. That is negative before this start's
  /// first save. The result may be infinite.
  double after_s(double age_s, double longest_save_s, const StepRate& rate = {}) const;

 private:
  double by_youngs_rule_s(const StepRate& rate) const;
  double after_dear_checks_s(double age_s, const StepRate& rate) const;
  double save_cost_s(const StepRate& rate) const;

  double longest_s_;
  double first_s_;
  int halvings_;
  bool has_failed_;
  std::vector<std::int64_t> failure_steps_;
  std::int64_t machines_ = 0;
  double pause_s_ = 0;
  double first_tests_s_ = 0;  ///< The least time of test steps before the first save.
  double checks_s_ = 0;
  bool are_checks_saved_ = false;
};

}  // namespace sbx::checkpoint
