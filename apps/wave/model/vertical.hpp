// Which way a file's vertical coordinate points. The grid's z points down.
#pragma once

#include <string>
#include <vector>

#include "model/variable.hpp"

namespace wave {

/// Whether its attributes or its name speak of depth or of elevation.
bool is_marked_vertical(const Variable& coordinate);

/// Whether the array has its bottom first. `values` are the coordinate's, or empty if it has none.
/// `speeds` and `file` may also have a word on it. Refuses a file that leaves it open.
bool starts_at_bottom(const FileModel& model, const Variable& coordinate,
                      const std::vector<double>& values, const Variable& speeds,
                      const Variable& file);

}  // namespace wave
