// Where and when a run's results lie. It only labels what `sbx export` writes: see docs/export.md.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "sbx/box.hpp"

namespace sbx {

/// Any part may be left out. Lengths are in metres, and z is the depth.
struct Geometry {
  using Vector = std::array<double, 3>;

  /// The arrays with this grid get coordinates. These three are in the order of the arrays' axes.
  Index3 grid{};
  Vector spacing_m{};
  Vector origin_m{};         ///< Of the first node.
  std::string axes = "xyz";  ///< The names of those axes, in that order.
  double dt_s = 0;
  std::vector<Vector> receivers_m{};  ///< The x, y and z of every receiver, by its number.
  std::optional<Vector> source_m{};
};

}  // namespace sbx
