// Random numbers that depend on a value's place in the grid, and not on which rank holds it.
// Stores hold sums that are made with them, so they must never change.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "run/state.hpp"

namespace sbx::run {

/// SplitMix64's finalizer.
inline std::uint64_t scramble(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

/// From 1 to 2 in size, and of either sign.
inline double weight_of(std::uint64_t bits) {
  const double share = 0x1p-63 * static_cast<double>(static_cast<std::int64_t>(bits));
  return share + std::copysign(1.0, share);
}

/// Calls `work(value, bits, node)`, where `node` counts through the whole grid in C order.
template <class T, class Work>
void for_each_node(std::span<T> values, const Part& part, std::uint64_t seed, const Work& work) {
  constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;
  const auto visit = [&, start = scramble(seed)](T& value, std::int64_t node) {
    work(value, scramble(start + static_cast<std::uint64_t>(node + 1) * kGolden), node);
  };
  if (part.indices) {
    auto value = values.begin();
    for (const auto x : (*part.indices)[0]) {
      for (const auto y : (*part.indices)[1]) {
        for (const auto z : (*part.indices)[2])
          visit(*value++, (x * part.grid[1] + y) * part.grid[2] + z);
      }
    }
    return;
  }
  const auto& [origin, extent] = part.box;
  const std::int64_t length = extent[2];
  for (std::int64_t row = 0; length > 0 && row * length < std::ssize(values); ++row) {
    const auto line = (origin[0] + row / extent[1]) * part.grid[1] + origin[1] + row % extent[1];
    auto node = line * part.grid[2] + origin[2];
    for (T& value : values.subspan(row * length, length)) visit(value, node++);
  }
}

}  // namespace sbx::run
