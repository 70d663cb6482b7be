#pragma once

#include <algorithm>
#include <cstdint>

namespace sbx::budget {

/// When to ask for the energy. A stale energy is never unsafe, but while the field grows it makes
/// the bounds needlessly tight; and a report costs the solver a pass over its state.
class Cadence {
 public:
  static constexpr std::int64_t kLongestGap = 32;

  /// For a report that takes as long as several steps.
  void slow_down() { slowness_ = 8; }
  void start_over() {
    last_report_ = 0;
    gap_ = 1;
    energy_ = 0;
  }

  /// Steps are counted from 1.
  [[nodiscard]] bool wants(std::int64_t step) const {
    return last_report_ == 0 || step - last_report_ >= std::max(gap_, slowness_ / 2);
  }
  void reported(std::int64_t step) { last_report_ = step; }

  /// Takes each report's total, once it is known. Aims at a change of 10 to 50% between reports.
  void note_energy(double energy) {
    const double high = std::max(energy, energy_);
    const double low = std::min(energy, energy_);
    if (high > 4 * low) {
      gap_ = 1;
    } else if (high > 1.5 * low) {
      gap_ = std::max<std::int64_t>(gap_ / 2, 1);
    } else if (high <= 1.1 * low) {
      // Dear reports of a steady energy thin out sooner.
      const auto more = slowness_ > 1 && high <= 1.01 * low ? gap_ : gap_ / 4;
      gap_ = std::min(gap_ + 1 + more, energy > 0 ? slowness_ * kLongestGap : kGapInSilence);
    }
    energy_ = energy;
  }

 private:
  /// From the first sound until the next report, exchanges are lossless, hence slow.
  static constexpr std::int64_t kGapInSilence = 4;

  std::int64_t last_report_ = 0;
  std::int64_t gap_ = 1;
  std::int64_t slowness_ = 1;
  double energy_ = 0;
};

}  // namespace sbx::budget
