// The blocks of a round trip. Each rank's whole lines are cut into *stages*, so that it can work on
// one and send it back while the next arrives.
#pragma once

#include <vector>

#include "sbx/plan.hpp"
#include "spectral/derivatives/route.hpp"

namespace sbx::spectral::by_axis {

/// Lines that all pass through the same blocks.
struct Sheaf {
  Box box;
  std::vector<std::size_t> blocks;  ///< Among those received.
};

struct Stage {
  std::size_t first_block = 0;  ///< Among those received.
  std::size_t end_block = 0;
  std::vector<Sheaf> sheaves{};
};

struct Trip {
  Box lines;
  Layout out;  ///< From the home to `lines`. No block is cut along the axis.
  std::vector<Stage> stages;
};

Trip plan_trip(const Context& context, int axis, bool lossy);

/// The part `box` of an array that is dense over `whole`.
template <class T>
View<T> part_of(View<T> array, const Box& whole, const Box& box) {
  const auto [x, y, z] = whole.origin;
  return array.part({{box.origin[0] - x, box.origin[1] - y, box.origin[2] - z}, box.extent});
}

}  // namespace sbx::spectral::by_axis
