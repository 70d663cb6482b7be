// What a checkpoint holds of the watch on the energy, so that a restart is watched as an unbroken
// run is. The format is in docs/formats/checkpoint.md.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "budget/cadence.hpp"
#include "verify/energy/jumps.hpp"

namespace sbx::run {

/// How the sources and the energy of a run at round-off have gone.
struct Course {
  std::vector<double> loudest{};     ///< By source.
  std::int64_t last_loud_step = -3;  ///< The steps done before it.
  double last_rise = 0;  ///< For each step up to the last reading, if that was the highest yet.
  std::int64_t gap = budget::Cadence::kLongestGap;  ///< Between two readings.
  static auto fields(auto& s) { return std::tie(s.loudest, s.last_loud_step, s.last_rise, s.gap); }
};

struct WatchMemory {
  JumpMemory jumps{};
  Course course{};
  /// By how much the saved state's energy differs from the last reading, if that is known. A step
  /// may work out its report before the damage is done.
  double unread_change = HUGE_VAL;
  /// The steps in the last sum, if a test has shown that the solver keeps every error. Else 0.
  std::int64_t summed_steps = 0;
  static auto fields(auto& s) {
    return std::tie(s.jumps, s.course, s.unread_change, s.summed_steps);
  }

  [[nodiscard]] std::vector<std::byte> write() const;
  /// Throws `Exit::halted` if the bytes are malformed.
  static WatchMemory read(std::span<const std::byte> bytes);
};

}  // namespace sbx::run
