// A value that a field's rms is unlikely to fall under in its next step. Nothing rests on it: a use
// whose forecast was too high is taken again. See journal/the-sum-behind-the-step.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

namespace sbx::exchange {

/// The rms either stays, or changes as it did in the last step. The rule that has missed less of
/// late counts.
class RmsForecast {
 public:
  /// None while the rms is so unsteady that a safe margin would cost bits.
  [[nodiscard]] std::optional<double> next() const {
    const double miss = std::min(miss_if_it_stays_, miss_if_it_goes_on_);
    if (miss > kMostMiss || seen_ < kLeastSeen) return std::nullopt;
    const double trend = miss < miss_if_it_stays_ ? std::min(trend_, 1.0) : 1;
    return last_ * trend * (1 - kMissesOfMargin * miss - kLeastMargin);
  }

  void note(double rms) {
    if (!(rms > 0)) return void(*this = {});
    const double trend = seen_ > 0 ? rms / last_ : 1;
    remember(miss_if_it_stays_, trend);
    if (seen_ > 1) remember(miss_if_it_goes_on_, trend / trend_);
    trend_ = trend;
    last_ = rms;
    seen_ = std::min(seen_ + 1, kLeastSeen);
  }

 private:
  static constexpr double kMostMiss = 0.01;
  static constexpr double kMissesOfMargin = 3;
  static constexpr double kLeastMargin = 1e-3;
  static constexpr double kMemory = 0.97;
  /// After a miss as large or larger, there is no forecast for 53 steps.
  static constexpr double kLongestRemembered = 0.05;
  static constexpr int kLeastSeen = 4;

  static void remember(double& miss, double ratio) {
    miss = std::max(std::min(std::abs(ratio - 1), kLongestRemembered), kMemory * miss);
  }

  double last_ = 0;
  double trend_ = 1;  ///< The last rms over the one before.
  int seen_ = 0;
  // The largest of late, as shares.
  double miss_if_it_stays_ = 0;
  double miss_if_it_goes_on_ = 0;
};

}  // namespace sbx::exchange
