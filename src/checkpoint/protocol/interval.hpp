#pragma once

#include <cstdint>

namespace sbx::checkpoint {

/// The time from one save to the next. Once failures have been seen, a start saves early, and then
/// each time it has grown half as old again. So a failure costs at most a third of a start's work,
/// whatever the rate of failures, and calm returns the interval to the user's.
class Interval {
 public:
  /// `every_s` of 0 means not by the clock. `fruitless` counts the latest starts that saved
  /// nothing.
  explicit Interval(double every_s, std::int64_t failures = 0, std::int64_t fruitless = 0);

  /// After a save that began `age_s` after the first step. It may be infinite.
  double after_s(double age_s, double longest_save_s) const;

 private:
  double longest_s_;
  double first_s_;
};

}  // namespace sbx::checkpoint
