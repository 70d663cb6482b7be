// A value that a field's rms is unlikely to fall under in its next step. Nothing rests on it: a use
// whose forecast was too high is taken again. See journal/the-sum-behind-the-step.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

namespace sbx::exchange {

class RmsForecast {
 public:
  /// None while the rms is so unsteady that a safe margin would cost bits.
  [[nodiscard]] std::optional<double> next() const {
    if (change_ > kMostChange || last_ == 0) return std::nullopt;
    return last_ * (1 - kChangesOfMargin * change_ - kLeastMargin);
  }

  void note(double rms) {
    if (last_ > 0) {
      const double change = std::min(std::abs(rms / last_ - 1), kLongestRemembered);
      change_ = std::max(change, kMemory * change_);
    }
    last_ = rms;
  }

 private:
  static constexpr double kMostChange = 0.01;
  static constexpr double kChangesOfMargin = 3;
  static constexpr double kLeastMargin = 1e-3;
  static constexpr double kMemory = 0.97;
  /// After a change as large or larger, there is no forecast for 53 steps.
  static constexpr double kLongestRemembered = 0.05;

  double last_ = 0;
  double change_ = 1.25 * kMostChange;  ///< The largest of late, as a share. It first sees 8.
};

}  // namespace sbx::exchange
