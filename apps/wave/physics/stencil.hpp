// The nodes that stand for a point. Sources and receivers have the same, so they are reciprocal.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "problem.hpp"

namespace wave {

/// No node of a stencil is further from the point's own.
constexpr std::int64_t kStencilRadius = 6;
constexpr std::int64_t kStencilWidth = 2 * kStencilRadius + 1;

struct Tap {
  std::int64_t node = 0;
  double weight = 0;
};

/// Indexed by the distance from a point's node, plus `kStencilRadius`.
using StencilRow = std::array<double, kStencilWidth>;
/// Along one axis, before any node is `folded`.
StencilRow stencil_weights(const Problem& problem, const Point& point, int axis);

/// The node of the grid that stands for one which may lie beyond it, with a weight of 1, -1 or 0.
Tap folded(const Problem& problem, std::int64_t node, int axis);

/// Along one axis, by rising node. A point on a node has that one alone, or none on a free surface.
std::vector<Tap> taps(const Problem& problem, const Point& point, int axis);

/// Calls `visit(node, weight)` for the whole stencil, in the order of a dense array.
template <class Visit>
void for_each_tap(const Problem& problem, const Point& point, Visit visit) {
  const auto along_y = taps(problem, point, 1);
  const auto along_z = taps(problem, point, 2);
  for (const Tap& x : taps(problem, point, 0)) {
    for (const Tap& y : along_y) {
      for (const Tap& z : along_z)
        visit(Index3{x.node, y.node, z.node}, x.weight * y.weight * z.weight);
    }
  }
}

/// False only if no stencil of a point in `from` has a node in `box`, and the other way round.
bool is_within_reach(const Index3& grid, const Box& from, const Box& box);

}  // namespace wave
