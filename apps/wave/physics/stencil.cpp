#include "physics/stencil.hpp"

#include <map>

#include "interpolation.hpp"

namespace wave {

double stencil_weight(double distance) {
  // Within 0.15% down to three nodes a wavelength.
  constexpr double kShape = 6.3;
  return windowed_sinc(distance, kStencilRadius, kShape);
}

Tap folded(const Problem& problem, std::int64_t node, int axis) {
  const auto n = problem.grid[axis];
  const auto period = problem.period(axis);
  node = (node % period + period) % period;
  if (problem.is_odd(axis) && node % n == 0) return {0, 0};
  return node < n ? Tap{node, 1} : Tap{period - node, -1};
}

std::vector<Tap> taps(const Problem& problem, const Point& point, int axis) {
  const double shift = point.shift[axis];
  const auto radius = shift == 0 ? 0 : kStencilRadius;
  std::map<std::int64_t, double> weights;
  for (auto i = -radius; i <= radius; ++i) {
    const auto [node, sign] = folded(problem, point.node[axis] + i, axis);
    if (const double weight = sign * stencil_weight(i - shift); weight != 0)
      weights[node] += weight;
  }
  std::vector<Tap> all;
  all.reserve(weights.size());
  for (const auto& [node, weight] : weights) all.push_back({node, weight});
  return all;
}

bool is_within_reach(const Index3& grid, const Box& from, const Box& box) {
  for (int axis = 0; axis < 3; ++axis) {
    const auto n = grid[axis];
    const auto ahead = (box.origin[axis] - from.origin[axis] + n) % n;
    if (ahead >= from.extent[axis] + kStencilRadius &&
        n - ahead >= box.extent[axis] + kStencilRadius)
      return false;
  }
  return sbx::volume(from.extent) > 0 && sbx::volume(box.extent) > 0;
}

}  // namespace wave
