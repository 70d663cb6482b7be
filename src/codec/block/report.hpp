#pragma once

#include <array>

#include "codec/block/geometry.hpp"

namespace sbx::codec {

/// What the lossy coding of a block did to it.
struct Report {
  double bound_rms = 0;  ///< The plain rms error is at most this.
  /// For each shell, the sum of squares of white noise that does as much harm.
  std::array<double, kShells> charges{};
};

}  // namespace sbx::codec
