// The cap on the blocks of one use whose values are not known until they are sent, as on their way
// back. Its noise goes by a guess of their rms, and a use whose guess was too high is taken again.
// See journal/the-cap-on-a-block.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "codec/coder.hpp"

namespace sbx::exchange {

class CheckedCap {
 public:
  /// Before a use, whose declared bounds may be this `share` of the rms of all that it sends.
  void begin(double share) {
    const double falling = std::min(trend_, 1.0);
    const double guess = misses_ == 0   ? kUsualMargin * falling * falling * rms_
                         : misses_ == 1 ? kMarginAfterMiss * rms_
                                        : 0;
    most_bound_ = misses_ == 0 && rms_ == 0 ? HUGE_VAL : share * guess;
    share_ = share;
    tally_ = {};
    highest_bound_ = 0;
    gain_ *= kMemoryOfGain;
    is_on_ = true;
  }
  [[nodiscard]] bool is_on() const { return is_on_; }

  /// Lowers a block's `noise` to what is likely to keep its bound under the cap.
  void lower(std::span<codec::Noise> noise) const {
    const double factor = std::fmin(kAim * most_bound_ / (gain_ * loudest(noise)), 1);
    for (codec::Noise& group : noise) group.rms *= factor;
  }
  /// Whether a block may go with the `bound` that this `noise` has led to. If not, `lower` does
  /// more from now on.
  bool admits(double bound, std::span<const codec::Noise> noise) {
    if (bound > 0) gain_ = std::max(gain_, bound / loudest(noise));
    if (bound > most_bound_) return false;
    highest_bound_ = std::max(highest_bound_, bound);
    return true;
  }

  /// For each block that this rank sends, however it goes.
  void note_block(double squares, double values) {
    tally_[0] += squares;
    tally_[1] += values;
  }
  /// The sum of their squares, and their count.
  [[nodiscard]] const std::array<double, 2>& tally() const { return tally_; }
  [[nodiscard]] double highest_bound() const { return highest_bound_; }

  /// Takes those over all ranks, and returns whether the use has kept the cap.
  bool end(double squares, double values, double highest_bound) {
    is_on_ = false;
    const double mean_square = squares / values;
    const double rms = std::isnormal(mean_square) ? std::sqrt(mean_square) : 0;
    if (misses_ == 0) trend_ = rms_ > 0 ? rms / rms_ : 1;
    rms_ = rms;
    const bool has_kept = highest_bound <= share_ * rms;
    misses_ = has_kept ? 0 : misses_ + 1;
    return has_kept;
  }

 private:
  static constexpr double kUsualMargin = 0.8;
  static constexpr double kMarginAfterMiss = 0.95;
  static constexpr double kAim = 0.9;
  static constexpr double kMemoryOfGain = 0.98;

  static double loudest(std::span<const codec::Noise> noise) {
    return std::ranges::max(noise, {}, &codec::Noise::rms).rms;
  }

  bool is_on_ = false;
  int misses_ = 0;  ///< In a row.
  double rms_ = 0;
  double trend_ = 1;  ///< That over the one before.
  double gain_ = 1;   ///< The highest of this rank's bounds over their noise, of late.
  double share_ = 0;
  double most_bound_ = HUGE_VAL;
  std::array<double, 2> tally_{};
  double highest_bound_ = 0;
};

}  // namespace sbx::exchange
