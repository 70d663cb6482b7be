// Visits the few values of a long list that are not 0.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sbx::base {

/// Calls `visit(index, value)` in order. Runs of zeros, of either sign, pass at memory's speed.
void for_each_nonzero(std::span<const double> values, const auto& visit) {
  constexpr std::size_t kRun = 256;
  constexpr std::size_t kLanes = 16;
  for (std::size_t first = 0; first < values.size(); first += kRun) {
    const auto run = values.subspan(first, std::min(kRun, values.size() - first));
    std::uint64_t bits = 0;
    if (run.size() == kRun) {
      // With one chain, each load would wait for the last.
      std::array<std::uint64_t, kLanes> lanes{};
      for (std::size_t i = 0; i < kRun; i += kLanes) {
        for (std::size_t lane = 0; lane < kLanes; ++lane)
          lanes[lane] |= std::bit_cast<std::uint64_t>(run[i + lane]);
      }
      for (const std::uint64_t lane : lanes) bits |= lane;
    } else {
      for (const double value : run) bits |= std::bit_cast<std::uint64_t>(value);
    }
    if (bits << 1 == 0) continue;
    for (std::size_t i = 0; i < run.size(); ++i) {
      if (run[i] != 0) visit(first + i, run[i]);
    }
  }
}

}  // namespace sbx::base
