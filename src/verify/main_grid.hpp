// The grid of a state's largest array, on which the final tests say where errors have entered.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

/// Null if no array that changes is dense over a box.
inline const Part* main_part(State& state) {
  const Part* largest = nullptr;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    if (part.constant || part.indices) continue;
    if (largest == nullptr || volume(part.grid) > volume(largest->grid)) largest = &part;
  }
  return largest;
}

/// Staggered grids may differ by a node.
inline bool is_on_grid(const Part& part, const Index3& grid) {
  const auto is_near = [](std::int64_t a, std::int64_t b) { return std::abs(a - b) <= 1; };
  return !part.indices && std::ranges::equal(part.grid, grid, is_near);
}

/// Multiplies the energy at each of the `grid`'s nodes by `combine(x, y, z)`, where each of those
/// is `along(axis, plane)`. All arrays get the same factor at a node, so the ratios between them
/// stay.
void scale_nodes(State& state, const Index3& grid, const auto& along, const auto& combine) {
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const Part& part = state[array];
    if (!is_on_grid(part, grid) || values.empty()) return;
    std::array<std::vector<double>, 3> lines;
    for (int axis = 0; axis < 3; ++axis) {
      for (std::int64_t i = 0; i < part.box.extent[axis]; ++i)
        lines[axis].push_back(along(axis, std::min(part.box.origin[axis] + i, grid[axis] - 1)));
    }
    auto value = values.begin();
    for (const double x : lines[0]) {
      for (const double y : lines[1]) {
        for (const double z : lines[2]) *value++ *= static_cast<T>(std::sqrt(combine(x, y, z)));
      }
    }
  });
}

}  // namespace sbx::run
