#include "physics/stencil.hpp"

#include <map>

#include "interpolation.hpp"

namespace wave {

std::vector<Tap> taps(const Problem& problem, const Point& point, int axis) {
  // Within 0.15% down to three nodes a wavelength.
  constexpr double kShape = 6.3;
  const auto n = problem.grid[axis];
  const double shift = point.shift[axis];
  // Beyond a free surface, the field is its own mirror image with the other sign.
  const bool is_odd = axis == 2 && problem.free_surface;
  const auto period = is_odd ? 2 * n : n;
  const auto radius = shift == 0 ? 0 : kStencilRadius;
  std::map<std::int64_t, double> weights;
  for (auto i = -radius; i <= radius; ++i) {
    const double weight = windowed_sinc(i - shift, kStencilRadius, kShape);
    const auto node = ((point.node[axis] + i) % period + period) % period;
    if (weight == 0 || (is_odd && node % n == 0)) continue;
    weights[node < n ? node : period - node] += node < n ? weight : -weight;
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
