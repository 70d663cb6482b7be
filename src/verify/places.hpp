// Gives each node of an array a number that depends on its three planes.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

/// Staggered grids may differ by a node.
inline bool is_on_grid(const Part& part, const Index3& grid) {
  const auto is_near = [](std::int64_t a, std::int64_t b) { return std::abs(a - b) <= 1; };
  return !part.indices && std::ranges::equal(part.grid, grid, is_near);
}

/// Calls `work(value, x, y, z)` at each node of the box, where each of those three is
/// `along(axis, plane)`.
template <class T>
void for_each_place(std::span<T> values, const Box& box, const auto& along, const auto& work) {
  if (values.empty()) return;
  std::array<std::vector<decltype(along(0, 0))>, 3> lines;
  for (int axis = 0; axis < 3; ++axis) {
    for (std::int64_t i = 0; i < box.extent[axis]; ++i)
      lines[axis].push_back(along(axis, box.origin[axis] + i));
  }
  auto value = values.begin();
  for (const auto& x : lines[0]) {
    for (const auto& y : lines[1]) {
      for (const auto& z : lines[2]) work(*value++, x, y, z);
    }
  }
}

}  // namespace sbx::run
