#include "budget/shaping.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::budget {
namespace {

/// The coder keeps past errors in five bits, and their rounding is not shaped.
constexpr double kKeptRounding = 1.0 / 1024;
/// The errors that wait to be cancelled count in full, a few steps' worth of them.
constexpr double kStepsUncancelled = 4;

}  // namespace

// With x = |z - 1|^2 = 2 - 2 cos w for a mode, the differences are the means of 1, x and x^2.
Shaping best_shaping(const Differences& energies, std::int64_t steps) {
  const double mean = energies[1] / energies[0];
  const double mean_square = std::max(energies[2] / energies[0], mean * mean);
  const double r1 = 1 - mean / 2;
  const double r2 = 1 - 2 * mean + mean_square / 2;
  const double diagonal = 1 + kKeptRounding + kStepsUncancelled / static_cast<double>(steps);
  const double determinant = diagonal * diagonal - r1 * r1;
  const double t0 = r1 * (r2 - diagonal) / determinant;
  const double t1 = (r1 * r1 - diagonal * r2) / determinant;
  const double harm = 1 + t0 * t0 + t1 * t1 + 2 * r1 * t0 * (1 + t1) + 2 * r2 * t1;
  const bool sound = std::abs(r1) <= 1 && std::abs(r2) <= 1 && harm >= 0 && harm < 1;
  return sound ? Shaping{{t0, t1}, harm} : Shaping{};
}

// With x = step * harm, the share's integral plus twice the share stays under 1.18 x from x = 1 on.
double share_before_advance(std::int64_t step, double least_harm) {
  if (least_harm >= 1) return 1;
  return std::clamp(0.19 + 0.2 * static_cast<double>(step) * least_harm, 0.39, 1.0);
}

}  // namespace sbx::budget
