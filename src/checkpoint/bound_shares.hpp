#pragma once

#include <cmath>
#include <cstdint>

#include "sbx/state.hpp"

namespace sbx::checkpoint {

/// What a save may take of a field's own bound, after so many `shares_spent` by earlier starts.
/// Each restart keeps the error of one checkpoint of the start before it, and those errors add up.
/// 1/2 + 1/6 + 1/12 + ... is under 1. Relative errors compound, so their logarithms are shared.
inline double share_of_bound(Norm norm, double bound, std::int64_t shares_spent) {
  const auto start = static_cast<double>(shares_spent + 1);
  return (norm == Norm::absolute || bound < 0 ? bound : std::log1p(bound)) / (start * (start + 1));
}

}  // namespace sbx::checkpoint
