// A box that is cut along a file's fastest axis is very many short reads. So the ranks along that
// axis each read whole lines for all, and pass them on.
#pragma once

#include <span>
#include <vector>

#include "model/model.hpp"
#include "team.hpp"

namespace wave {

/// What each rank reads of a file whose axes are in this order. The boxes hold each node once, and
/// are `homes` unless that would take too many reads.
std::vector<Box> boxes_to_read(const Index3& grid, std::span<const Box> homes, AxisOrder order);

/// `read_repeated` for this rank's home. Collective: all ranks throw the same error.
std::vector<double> read_together(const Team& team, const Model& model, const Index3& model_grid,
                                  const Problem& problem, std::span<const Box> homes);

}  // namespace wave
