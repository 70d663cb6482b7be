// Noise shaping in time. Noise harms a run only at the frequencies of the modes that it reaches, so
// errors sent as e[n] + t0 e[n-1] + t1 e[n-2] do little harm if that filter is small there.
#pragma once

#include <array>
#include <cstdint>

namespace sbx::budget {

/// The energies of an error f, of (A - 1) f and of (A - 1)^2 f, where A is the step. They give the
/// autocorrelation of the harm at lags 0 to 2, and keep their digits where A is close to 1.
using Differences = std::array<double, 3>;

struct Shaping {
  std::array<double, 2> taps{};
  /// Of errors so shaped, over that of `e` alone, if the step conserves the energy.
  double harm = 1;
};

/// The taps that do the least harm over a run of `steps`.
Shaping best_shaping(const Differences& energies, std::int64_t steps);

/// The share of its allowance that step `step` of a pass may use. A coder begins to shape after
/// `1 / harm` steps, and then pays up to `2 / harm` steps' allowance at once.
double share_before_advance(std::int64_t step, double least_harm);

}  // namespace sbx::budget
