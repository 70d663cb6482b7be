#pragma once

#include <algorithm>
#include <cstdint>

#include "launch/membership/pulse_sample.hpp"
#include "launch/membership/settings.hpp"

namespace sbx::launch {

/// A monotonic clock that stands still while its owner does. A node that was paused heard nothing
/// in that time, which says nothing about its peers or its ranks.
class AwakeClock {
 public:
  AwakeClock(Time monotonic, Time longest_gap) : last_(monotonic), longest_gap_(longest_gap) {}

  Time advance(Time monotonic) {
    now_ += std::clamp(monotonic - last_, Time{0}, longest_gap_);
    last_ = monotonic;
    return now_;
  }

 private:
  Time last_;
  Time longest_gap_;
  Time now_{0};
};

/// Tells a stuck program from a slow one.
class StallTimer {
 public:
  StallTimer() = default;
  /// Each earlier failure adds to the limit, in case it was a long phase taken for a stall.
  StallTimer(Time now, Time limit, int failures)
      : moved_(now),
        moved_here_(now),
        least_(limit * (1 + failures)),
        longest_sleep_(limit * ((1 << 2 * std::min(failures, 10)) - 1)) {}

  /// Whether a sleeping rank still counts as getting on. Nothing tells one that sleeps outside a
  /// Run from one that hangs there, so it may sleep about four times as long after each failure.
  [[nodiscard]] bool excuses(Time now, const PulseSample& sample) {
    if (sample.moved) moved_here_ = now;
    return sample.asleep && now - moved_here_ < longest_sleep_;
  }

  void progress(Time now) { moved_ = now; }

  void reached(Time now, std::int64_t step) {
    if (step < step_) step_ = 0;  // Another Run has begun.
    if (step == step_) return;
    // The estimate follows a slower step at once, and faster ones by and by.
    if (step_ > 0) step_time_ = std::max((now - stepped_) / (step - step_), step_time_ * 7 / 8);
    step_ = step;
    stepped_ = now;
    test_step_ = 0;
  }

  /// Test steps show how long an exact step takes, which may come at any time among quick ones.
  void tested(Time now, std::int64_t test_step) {
    if (test_step == std::exchange(shown_test_step_, test_step)) return;
    if (test_step_ > 0 && test_step > test_step_) {
      timed_tests_ += test_step - test_step_;
      tests_took_ += now - tested_;
    }
    test_step_ = test_step;
    tested_ = now;
  }

  [[nodiscard]] Time step_time() const {
    return std::max(step_time_, tests_took_ / std::max<std::int64_t>(timed_tests_, 1));
  }
  [[nodiscard]] Time idle(Time now) const { return now - moved_; }
  [[nodiscard]] bool stalled(Time now) const {
    return idle(now) > std::max(least_, 10 * step_time());
  }

 private:
  Time moved_{0};
  Time moved_here_{0};
  Time least_{0};
  Time longest_sleep_{0};
  Time stepped_{0};
  Time step_time_{0};
  std::int64_t step_ = 0;
  Time tested_{0};
  Time tests_took_{0};
  std::int64_t timed_tests_ = 0;
  std::int64_t shown_test_step_ = 0;
  std::int64_t test_step_ = 0;  ///< The same, or 0 if a real step has come since.
};

}  // namespace sbx::launch
