// The rms of the whole field that a plan's pieces are cut from, for a codec that goes by it. See
// journal/the-cap-on-a-block.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "base/square.hpp"
#include "codec/coder.hpp"

namespace sbx::codec {

/// Of one use, in real steps. The encoders measure their pieces, and the exchanger sums that over
/// all ranks. No step waits for its own sum, so it goes by a forecast from the last few.
class Loudness {
 public:
  using Squares = std::array<double, 2>;  ///< Their sum and their number.

  /// The steps from one sum to the next. A sum must arrive within as many.
  static constexpr std::uint64_t kPeriod = 4;

  /// Each encoder has its own, so that the sum does not depend on which thread is first.
  Squares& part(const Site& site) { return parts_[{site.receiver, site.chunk}]; }
  static void add(Squares& sum, const Squares& more) { sum = {sum[0] + more[0], sum[1] + more[1]}; }
  Squares take() {
    Squares sum{};
    for (auto& [chunk, part] : parts_) add(sum, std::exchange(part, {}));
    return sum;
  }

  /// A sum must hold for two more periods, in which a recent fall may come back and steepen. The
  /// recent low already has most of a quick swing.
  void note(const Squares& total) {
    if (total[0] == 0) return;
    const double rms = std::sqrt(total[0] / total[1]);
    if (!std::isnormal(rms)) return forget();
    unsteady_sums_ = std::max(unsteady_sums_ - 1, recent_.empty() ? 1 : 0);
    if (!recent_.empty() && rms < kSwing * recent_.back().rms) unsteady_sums_ = kSumsAfterSwing;
    recent_.push_back({rms, recent_.empty() ? kSteepFall : rms / recent_.back().rms});
    if (recent_.size() > kRecent) recent_.pop_front();
    const double fall = std::min(std::ranges::min(recent_, {}, &Sample::fall).fall, 1.0);
    const double low = std::ranges::min(recent_, {}, &Sample::rms).rms;
    least_rms_ = low * base::square(base::square(std::max(fall, kSteepFall)));
    values_ = total[1];
  }
  void forget() {
    take();
    recent_.clear();
    least_rms_ = 0;
  }
  /// Until the next sum arrives. 0 if it is not known.
  [[nodiscard]] double least_rms() const { return least_rms_; }
  /// Whether it may reach 0 before then, as that of a standing wave does. The forecast is then
  /// void.
  [[nodiscard]] bool may_vanish() const { return unsteady_sums_ > 0; }
  /// What the rms is at least, if one piece has this sum of squares.
  [[nodiscard]] double rms_by(double squares) const { return std::sqrt(squares / values_); }

 private:
  struct Sample {
    double rms = 0;
    double fall = 1;  ///< That rms over the one before.
  };

  static constexpr std::size_t kRecent = 8;
  static constexpr double kSteepFall = 0.7;
  static constexpr double kSwing = 0.8;
  static constexpr int kSumsAfterSwing = 24;

  std::map<std::pair<int, std::int64_t>, Squares> parts_;
  std::deque<Sample> recent_;
  double least_rms_ = 0;
  double values_ = 1;
  int unsteady_sums_ = 0;
};

/// A `Codec` that is also this gets its sums taken.
class LoudnessByUse {
 public:
  Loudness& loudness(std::size_t use) { return by_use_[use]; }

 private:
  std::map<std::size_t, Loudness> by_use_;
};

}  // namespace sbx::codec
