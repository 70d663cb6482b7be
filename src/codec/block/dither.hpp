// Subtractive dither. The sender rounds `x + d` to `n`, and the receiver takes `n - d`. The error
// is then uniform and independent of `x`, so it is white in time even where a field stands still.
#pragma once

#include <array>
#include <cstdint>

#include "codec/coder.hpp"

namespace sbx::codec {

/// SplitMix64's output function: a different key for each `(key, index)`.
constexpr std::uint64_t derive_key(std::uint64_t key, std::uint64_t index) {
  std::uint64_t z = key + (index + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

/// The key of all that is random in one step of one block.
constexpr std::uint64_t step_key(Step step) {
  return derive_key(derive_key(0, step.seed), step.number);
}

/// True with this chance.
constexpr bool draw(std::uint64_t key, double chance) {
  return static_cast<double>(key >> 11) < chance * 0x1p53;
}

/// With the halves `a` and `b` of a key, the words `multiplier * a + b` are pairwise independent.
/// That is all that adding error energies needs.
inline constexpr auto kMultipliers = [] {
  std::array<std::uint32_t, 1024> multipliers{};
  for (std::size_t i = 0; i < multipliers.size(); ++i) multipliers[i] = derive_key(0, i) >> 32;
  return multipliers;
}();

}  // namespace sbx::codec
