// A spectral second derivative couples a node to its whole line, by (-1)^d / d^2. So a point source
// shows at once along its three axes, before any wave can arrive. The forces here cancel those
// tails. See journal/false-first-arrival.md.
#pragma once

#include <array>
#include <functional>

#include "physics/stencil.hpp"
#include "problem.hpp"

namespace wave {

/// Not for sources at their nearest nodes, which are defined as one node each, nor for so many that
/// their lines would cost more than the step.
bool cancels_tails(const Problem& problem);

/// Along an axis, the forces are the source's stencil under a filter with this gain, at `k` radians
/// a cell.
double far_symbol(double k);

/// Across it, they have these weights over the next two axes, around the source's node.
using TailSection = std::array<std::array<double, kStencilWidth>, kStencilWidth>;
TailSection tail_section(const Problem& problem, const Source& source, double speed_m_per_s,
                         int axis);

/// Calls `visit(offset, weight)` for the forces that lie in `box`, in the same order on any boxes.
/// A node may come several times. The weights are in units of the source's force, and sum to 0.
void for_each_tail_tap(const Problem& problem, const Source& source, double speed_m_per_s,
                       const Box& box, const std::function<void(std::int64_t, double)>& visit);

}  // namespace wave
