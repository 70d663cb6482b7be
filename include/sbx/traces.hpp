// The results that every step adds to. sbx keeps them, checkpoints them and holds them to the
// tolerance.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace sbx {

struct Traces {
  /// Those on this rank, by their numbers among all receivers. Each is on one rank.
  std::vector<std::int64_t> receivers{};
  /// Writes what each of them reads from the present state. sbx also calls it on errors, so it
  /// must be linear in the protected arrays, and record nothing.
  std::function<void(std::span<double> samples)> sample{};
};

}  // namespace sbx
