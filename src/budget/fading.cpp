#include "budget/fading.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::budget {
namespace {

/// Noise that fills a box leaves it at the rate of one mean free path. From the middle of a cube,
/// the longest path to a wall is this many.
constexpr double kLongestPath = 1.3;

}  // namespace

Fading forecast(const Losses& losses, std::int64_t steps, double floor) {
  const auto all_steps = static_cast<double>(std::max<std::int64_t>(steps, 1));
  // Where waves are lost alike everywhere, old noise fades as the field does.
  if (!(losses.wall_rate > 0)) return {floor, 1, all_steps, all_steps};

  // Each mode leaves at its own rate, and some hardly at all. With rates spread exponentially,
  // 1 / (1 + rate t) of the noise is left after t steps.
  const double rate = losses.wall_rate;
  const double paths = std::min(rate * static_cast<double>(losses.quiet_steps) / kLongestPath, 1.0);
  return {floor, std::pow(floor, paths * paths), std::log1p(rate * all_steps) / rate,
          std::min(1 / rate, all_steps)};
}

}  // namespace sbx::budget
