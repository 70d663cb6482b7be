// What a `step(n)` makes of a state at rest, summed in a few parts. The round-off of many sources
// moves the sums of all parts, and a source that has moved only some. So it shows in any step, and
// among any number of others. Each cube of 8^3 nodes falls at random into one part, for a wide
// source. So does each node into one of as many others, for a source that moves within its cube.
// See journal/changes-at-any-size.md.
#pragma once

#include <array>
#include <cstddef>

#include "record/state.hpp"

namespace sbx::run {

struct StepParts {
  static constexpr std::size_t kOfAKind = 16;
  static constexpr std::size_t kCount = 2 * kOfAKind;  ///< Those of cubes come first.
  using Sums = std::array<double, kCount>;

  Sums sums{};
  double largest = 0;  ///< Of the values.

  /// Adds this rank's values of an `array`, each over that `size`.
  void add(State& state, std::size_t array, double size);
  /// Whether a sum has moved since `then` by more than the others explain, and by more than the
  /// round-off of a few cubes or nodes with values up to `strongest`. `peaks` has the size of each
  /// part's highest sum in any step.
  [[nodiscard]] bool has_odd_part(const Sums& then, const Sums& peaks, double strongest) const;
};

}  // namespace sbx::run
