#include "physics/tails.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <vector>

#include "physics/stencil.hpp"

namespace wave {
namespace {

using std::numbers::pi;

/// The width of the Gaussian that keeps the near part of the second derivative.
constexpr double kNearCells = 3.5;
constexpr std::int64_t kNearEnd = 30;

double sign(std::int64_t d) { return d % 2 == 0 ? 1.0 : -1.0; }

double near_coupling(std::int64_t d) {
  return 2 * sign(d) / d / d * std::exp(-std::pow(d / kNearCells, 2));
}

/// The far coupling from the source's taps to each of the box's planes.
std::vector<double> along(const Problem& problem, const Point& point, const Box& box, int axis) {
  const auto far = far_coupling(problem.period(axis));
  std::vector<double> line(box.extent[axis]);
  for (const auto& [from, weight] : taps(problem, point, axis)) {
    for (auto to = box.origin[axis]; double& value : line) {
      const double image = problem.is_odd(axis) ? far[to + from] : 0;
      value += weight * (far[std::abs(to++ - from)] - image);
    }
  }
  return line;
}

/// What the coupling acts on: the source's field at the axis's Nyquist wavenumber, over the next
/// two axes. It is evanescent, and depends little on the frequency.
TailSection across(const Problem& problem, const Point& point, double wavenumber_per_m, int axis) {
  constexpr int kSamples = 32;
  // The near part of the second derivative, at the Nyquist wavenumber.
  constexpr double kNearSymbol =
      pi * pi - 4 / (std::numbers::inv_sqrtpi * kNearCells) + 2 / (kNearCells * kNearCells);
  // Each start works out thousands of sections, and these cosines were two thirds of that.
  static const auto kCosines = [] {
    std::array<std::array<double, 2 * kStencilWidth>, kSamples> all{};
    for (int m = 0; m < kSamples; ++m) {
      for (int apart = 1 - kStencilWidth; apart < kStencilWidth; ++apart)
        all[m][kStencilWidth + apart] = std::cos(pi * (m + 0.5) / kSamples * apart);
    }
    return all;
  }();
  const double spacing_m = problem.spacing_m[axis];
  std::array<std::array<StencilRow, kSamples>, 2> waves{};
  std::array<std::array<double, kSamples>, 2> symbols{};
  for (int side = 0; side < 2; ++side) {
    const int other = (axis + 1 + side) % 3;
    const double ratio = problem.grid[other] > 1 ? spacing_m / problem.spacing_m[other] : 0;
    const auto weights = stencil_weights(problem, point, other);
    for (int m = 0; m < kSamples; ++m) {
      const double k = pi * (m + 0.5) / kSamples;
      symbols[side][m] = std::pow(k * ratio, 2);
      for (int from = 0; from < kStencilWidth; ++from) {
        for (int to = 0; to < kStencilWidth; ++to)
          waves[side][m][to] += weights[from] * kCosines[m][kStencilWidth + to - from] / kSamples;
      }
    }
  }
  const double stiffness =
      kNearSymbol - std::pow(std::min(wavenumber_per_m * spacing_m, pi / 2), 2);
  TailSection field{};
  for (int m = 0; m < kSamples; ++m) {
    StencilRow row{};
    for (int n = 0; n < kSamples; ++n) {
      for (int j = 0; j < kStencilWidth; ++j)
        row[j] += waves[1][n][j] / (stiffness + symbols[0][m] + symbols[1][n]);
    }
    for (int i = 0; i < kStencilWidth; ++i) {
      for (int j = 0; j < kStencilWidth; ++j) field[i][j] += waves[0][m][i] * row[j];
    }
  }
  return field;
}

}  // namespace

bool cancels_tails(const Problem& problem) { return problem.between_nodes && !problem.lacks_tails; }

std::vector<double> far_coupling(std::int64_t period) {
  std::vector<double> far(period);
  for (std::int64_t d = 1; d < period; ++d) {
    const double angle = pi * d / period;
    far[d] = 2 * sign(d) * std::pow(pi / period / std::sin(angle), 2) *
             (period % 2 == 0 ? 1 : std::cos(angle));
  }
  for (std::int64_t d = 1; d < kNearEnd; ++d) {
    const double near = near_coupling(d);
    far[d % period] -= near;
    far[(period - d % period) % period] -= near;
  }
  far[0] = -std::accumulate(far.begin() + 1, far.end(), 0.0);
  return far;
}

double far_symbol(double k) {
  double symbol = k * k;
  for (std::int64_t d = 1; d < kNearEnd; ++d)
    symbol -= 2 * near_coupling(d) * (std::cos(k * d) - 1);
  return symbol;
}

TailSection tail_section(const Problem& problem, const Source& source, double speed_m_per_s,
                         int axis) {
  // A thousandth of the field on the line of a source at a node.
  constexpr double kNegligible = 1e-4;
  auto section = across(problem, source.point, 2 * pi * source.peak_hz / speed_m_per_s, axis);
  for (StencilRow& row : section)
    std::ranges::replace_if(
        row, [](double weight) { return std::abs(weight) < kNegligible; }, 0.0);
  return section;
}

bool tail_reaches(const Problem& problem, const Point& source, const Box& box, int axis) {
  Box bundle{source.node, {1, 1, 1}};
  bundle.origin[axis] = box.origin[axis];
  return problem.grid[axis] > 1 && is_within_reach(problem.grid, bundle, box);
}

void for_each_tail_line(const Problem& problem, const Point& point, const TailSection& section,
                        const Box& box, int axis,
                        const std::function<void(Index3, double)>& visit) {
  const int first = (axis + 1) % 3;
  const int second = (axis + 2) % 3;
  for (int i = 0; i < kStencilWidth; ++i) {
    for (int j = 0; j < kStencilWidth; ++j) {
      if (section[i][j] == 0) continue;
      const Tap a = folded(problem, point.node[first] + i - kStencilRadius, first);
      const Tap b = folded(problem, point.node[second] + j - kStencilRadius, second);
      const double weight = a.weight * b.weight * section[i][j];
      Index3 node = box.origin;
      node[first] = a.node;
      node[second] = b.node;
      if (weight != 0 && offset_in(box, node) >= 0) visit(node, weight);
    }
  }
}

void for_each_tail_tap(const Problem& problem, const Source& source, double speed_m_per_s,
                       const Box& box, const std::function<void(std::int64_t, double)>& visit) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!tail_reaches(problem, source.point, box, axis)) continue;
    const auto line = along(problem, source.point, box, axis);
    const auto section = tail_section(problem, source, speed_m_per_s, axis);
    for_each_tail_line(problem, source.point, section, box, axis, [&](Index3 node, double weight) {
      for (const double value : line) {
        if (value != 0) visit(offset_in(box, node), weight * value);
        ++node[axis];
      }
    });
  }
}

}  // namespace wave
