// Random numbers that depend on a value's place in the grid, and not on which rank holds it.
// Stores hold sums that are made with them, so they must never change.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "record/state.hpp"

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

/// `node` counts through the whole grid in C order.
inline std::uint64_t bits_at(std::uint64_t seed, std::int64_t node) {
  constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;
  return scramble(scramble(seed) + static_cast<std::uint64_t>(node + 1) * kGolden);
}

/// Calls `work(place, node, length)` for each stretch of a rank's `count` values that are
/// consecutive nodes.
template <class Work>
void for_each_line(const Part& part, std::int64_t count, const Work& work) {
  if (part.indices) {
    std::int64_t place = 0;
    for (const auto x : (*part.indices)[0]) {
      for (const auto y : (*part.indices)[1]) {
        for (const auto z : (*part.indices)[2])
          work(place++, (x * part.grid[1] + y) * part.grid[2] + z, 1);
      }
    }
    return;
  }
  const auto& [origin, extent] = part.box;
  const std::int64_t length = extent[2];
  for (std::int64_t row = 0; length > 0 && row * length < count; ++row) {
    const auto line = (origin[0] + row / extent[1]) * part.grid[1] + origin[1] + row % extent[1];
    work(row * length, line * part.grid[2] + origin[2], length);
  }
}

/// Calls `work(value, bits, node)`.
template <class T, class Work>
void for_each_node(std::span<T> values, const Part& part, std::uint64_t seed, const Work& work) {
  with_wide_vectors([&part, values, seed, work] {
    for_each_line(part, std::ssize(values), [&](auto place, std::int64_t node, auto length) {
      for (T& value : values.subspan(place, length)) {
        work(value, bits_at(seed, node), node);
        ++node;
      }
    });
  });
}

}  // namespace sbx::run
