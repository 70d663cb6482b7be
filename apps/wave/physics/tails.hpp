// A spectral second derivative couples a node to its whole line, by (-1)^d / d^2. So a point source
// shows at once along its three axes, before any wave can arrive. The forces here cancel those
// tails. See journal/false-first-arrival.md.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "physics/stencil.hpp"
#include "problem.hpp"

namespace wave {

/// The forces of so many sources are listed node by node, which keeps the bits of releases 0.5 and
/// 0.6. With more, `TailLines` gives the same forces, where those releases gave none.
constexpr std::size_t kMostListedSources = 64;

/// False for sources at their nearest nodes, which are defined as one node each.
bool cancels_tails(const Problem& problem);

/// The far part of minus the second derivative on `period` nodes, by distance. It begins so
/// smoothly that waves of three nodes or more do not feel it.
std::vector<double> far_coupling(std::int64_t period);

/// Along an axis, the forces are the source's stencil under a filter with this gain, at `k` radians
/// a cell.
double far_symbol(double k);

/// Across it, they have these weights over the next two axes, around the source's node.
using TailSection = std::array<std::array<double, kStencilWidth>, kStencilWidth>;
TailSection tail_section(const Problem& problem, const Source& source, double speed_m_per_s,
                         int axis);

/// False only if none of a source's lines along `axis` crosses `box`.
bool tail_reaches(const Problem& problem, const Point& source, const Box& box, int axis);

/// Calls `visit(node, weight)` for each of those lines that does, with its first node in `box` and
/// its weight in the section.
void for_each_tail_line(const Problem& problem, const Point& point, const TailSection& section,
                        const Box& box, int axis, const std::function<void(Index3, double)>& visit);

/// Calls `visit(offset, weight)` for the forces that lie in `box`, in the same order on any boxes.
/// A node may come several times. The weights are in units of the source's force, and sum to 0.
void for_each_tail_tap(const Problem& problem, const Source& source, double speed_m_per_s,
                       const Box& box, const std::function<void(std::int64_t, double)>& visit);

}  // namespace wave
