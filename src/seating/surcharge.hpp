#pragma once

#include <algorithm>
#include <cstdint>

namespace sbx::seating {

/// A large prime factor makes a block's cosines dearer. This is the factor on its step.
constexpr double surcharge(std::int64_t planes) {
  for (const int prime : {2, 3, 5, 7, 11, 13}) {
    while (planes % prime == 0) planes /= prime;
  }
  return planes == 1 ? 1 : 1 + std::min(static_cast<double>(planes) / 1000, 0.2);
}

}  // namespace sbx::seating
