// Even division of ranks into groups, and of boxes into shares.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "sbx/decomposition.hpp"

namespace sbx::spectral {

/// Each group's first position, and then the count of positions.
using Starts = std::vector<int>;

/// A box for each position. The ranks take their positions in the order of their machines.
struct Division {
  std::vector<Box> homes;
  Index3 parts{};
  Load load{};
  bool spares_ranks = false;  ///< Some have no box because that is quicker.
};

constexpr std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

/// Narrows `box` to the shares `first` to `last` of `total`.
constexpr Box cut(Box box, int axis, std::int64_t first, std::int64_t last, std::int64_t total) {
  const auto n = box.extent[axis];
  box.origin[axis] += divide_up(n * first, total);
  box.extent[axis] = divide_up(n * last, total) - divide_up(n * first, total);
  return box;
}

/// Where a position lies among consecutive groups.
struct Seat {
  int group;
  int member;
  int members;
};

inline Seat seat(const Starts& starts, int position) {
  const auto next = std::ranges::upper_bound(starts, position);
  return {static_cast<int>(next - starts.begin()) - 1, position - next[-1], *next - next[-1]};
}

inline Starts even_starts(int count, int groups) {
  Starts starts(groups + 1);
  for (std::int64_t g = 0; g <= groups; ++g) {
    starts[g] = static_cast<int>(divide_up(count * g, groups));
  }
  return starts;
}

}  // namespace sbx::spectral
