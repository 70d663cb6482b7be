// How a variable lies on the grid, by what its file says of its dimensions.
#pragma once

#include "model/geometry.hpp"
#include "model/variable.hpp"

namespace wave {

/// Refuses a shape or a spacing that is not the run's, and whatever the file leaves open.
/// Coordinates of several dimensions are checked in `box` of the grid.
Orientation orient(const FileModel& model, const Problem& problem, const Box& box,
                   const Contents& contents, const Variable& speeds);

}  // namespace wave
