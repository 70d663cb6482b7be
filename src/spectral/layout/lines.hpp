// The whole lines that each rank differentiates, when the ranks' own boxes cut an axis.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "sbx/box.hpp"

namespace sbx::spectral {

/// The other two axes, in order.
constexpr std::array<int, 2> across(int axis) { return {axis == 0 ? 1 : 0, axis == 2 ? 1 : 2}; }

/// The ranks whose boxes together hold some whole lines, and no part of any other line.
struct Row {
  Box box;
  std::vector<int> ranks;  ///< In the order of their boxes. None for a rank with an empty box.
};

Row row_of(std::span<const Box> homes, int rank, int axis);

/// The share of the row's lines that goes to `rank`. The codec pays for each face of a block, and a
/// plain copy only for the ends of its rows, so `coded` shares are more nearly square.
Box lines_of(const Row& row, int rank, int axis, bool coded);

}  // namespace sbx::spectral
