// The rms of the whole field that a plan's pieces are cut from, for a codec that goes by it.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>

#include "codec/coder.hpp"

namespace sbx::codec {

/// Of one use. In a measured step the encoders add up their pieces, and the exchanger then sums
/// that over all ranks. It is kept against the noise, which follows the field until the next.
class Loudness {
 public:
  using Squares = std::array<double, 2>;  ///< Of the values, and of the noise that they may get.

  static constexpr std::uint64_t kPeriod = 32;
  /// A total holds until the next one has been summed.
  static constexpr std::uint64_t kLifetime = kPeriod + 3;

  [[nodiscard]] static bool is_measured_in(std::uint64_t step) { return step % kPeriod == 0; }

  /// Each encoder has its own, so that the sum does not depend on which thread is first.
  Squares& part(const Site& site) { return parts_[{site.receiver, site.chunk}]; }
  static void add(Squares& sum, const Squares& more) { sum = {sum[0] + more[0], sum[1] + more[1]}; }
  Squares take() {
    Squares sum{};
    for (auto& [chunk, part] : parts_) add(sum, std::exchange(part, {}));
    return sum;
  }
  void set(std::uint64_t step, const Squares& total) {
    const double ratio = std::sqrt(total[0] / total[1]);
    over_noise_ = std::isfinite(ratio) ? ratio : 0;
    measured_ = step;
  }
  /// 0 if it is not known, or is out of date.
  [[nodiscard]] double over_noise(std::uint64_t step) const {
    return step > measured_ && step <= measured_ + kLifetime ? over_noise_ : 0;
  }

 private:
  std::map<std::pair<int, std::int64_t>, Squares> parts_;
  std::uint64_t measured_ = 0;
  double over_noise_ = 0;
};

/// A `Codec` that is also this gets its sums taken.
class LoudnessByUse {
 public:
  Loudness& loudness(std::size_t use) { return by_use_[use]; }

 private:
  std::map<std::size_t, Loudness> by_use_;
};

}  // namespace sbx::codec
