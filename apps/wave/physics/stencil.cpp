#include "physics/stencil.hpp"

#include <cmath>
#include <map>
#include <utility>

#include "interpolation.hpp"

namespace wave {

StencilRow stencil_weights(const Problem& problem, const Point& point, int axis) {
  // Within 0.15% down to three nodes a wavelength.
  constexpr double kShape = 6.3;
  const double shift = point.shift[axis];
  // Neighbours in a list mostly have one shift, and the window's Bessel function is dear.
  thread_local double last_shift = NAN;
  thread_local StencilRow last_weights{};
  if (std::exchange(last_shift, shift) != shift) {
    for (auto i = -kStencilRadius; double& weight : last_weights)
      weight = windowed_sinc(i++ - shift, kStencilRadius, kShape);
  }
  StencilRow weights = last_weights;
  double moment = 0;
  for (auto i = -kStencilRadius; const double weight : weights) moment += weight * i++;
  if (axis != 2 || shift == 0 || problem.as_up_to_0_5) return weights;
  // Just under a free surface the field is all slope, which the sinc alone overstates by 1.7%.
  const double excess = (moment - shift) / (2 * kStencilRadius);
  weights.front() += excess;
  weights.back() -= excess;
  return weights;
}

Tap folded(const Problem& problem, std::int64_t node, int axis) {
  const auto n = problem.grid[axis];
  const auto period = problem.period(axis);
  node = (node % period + period) % period;
  if (problem.is_odd(axis) && node % n == 0) return {0, 0};
  return node < n ? Tap{node, 1} : Tap{period - node, -1};
}

std::vector<Tap> taps(const Problem& problem, const Point& point, int axis) {
  const auto radius = point.shift[axis] == 0 ? 0 : kStencilRadius;
  const auto row = stencil_weights(problem, point, axis);
  std::map<std::int64_t, double> weights;
  for (auto i = -radius; i <= radius; ++i) {
    const auto [node, sign] = folded(problem, point.node[axis] + i, axis);
    if (const double weight = sign * row[i + kStencilRadius]; weight != 0) weights[node] += weight;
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
