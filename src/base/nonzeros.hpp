// Visits the few values of a long list that are not 0.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sbx::base {

/// Calls `visit(index, value)` in order. Runs of zeros, of either sign, pass at memory's speed.
void for_each_nonzero(std::span<const double> values, const auto& visit) {
  constexpr std::size_t kRun = 128;
  for (std::size_t first = 0; first < values.size(); first += kRun) {
    const auto run = values.subspan(first, std::min(kRun, values.size() - first));
    std::uint64_t bits = 0;
    for (const double value : run) bits |= std::bit_cast<std::uint64_t>(value);
    if (bits << 1 == 0) continue;
    for (std::size_t i = 0; i < run.size(); ++i) {
      if (run[i] != 0) visit(first + i, run[i]);
    }
  }
}

}  // namespace sbx::base
