// A group's coefficients between the stages, in 16-bit fixed point.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "codec/block/run.hpp"

namespace sbx::codec {

/// Coefficients where they lie. A strip is `kLanes` adjacent ones, and a group is a run of strips.
template <class W>
struct Strips {
  W* values = nullptr;
  std::span<const std::int32_t> starts;

  [[nodiscard]] std::span<const std::int32_t> of(std::size_t group) const {
    const auto rest = starts.subspan(group * (kGroupSize / kLanes));
    return rest.first(std::min<std::size_t>(rest.size(), kGroupSize / kLanes));
  }
};

/// In 16 bits, two strips are interleaved into a row, which is one cache line.
inline constexpr int kRow = 2 * kLanes;
using Run16 = Run<std::int16_t>;

/// The filter counts in units of `2^exponent` spacings, so that a point is within 2^14 units.
struct Scale {
  static constexpr int kLeast = -13;
  static constexpr int kMost = 17;

  int exponent = 0;

  /// The low bits of a whole number that are too fine for the filter, and are sent as they are.
  [[nodiscard]] int tail_bits() const { return std::max(exponent + 1, 0); }
  [[nodiscard]] int fraction_bits() const { return std::max(-exponent, 1); }
};

/// A lattice point is a whole number plus its dither, an unsigned fraction that both ends know.
struct Group {
  int count = 0;
  bool wide = false;  ///< The whole numbers are in `points`, since 16 bits may not hold them.
  Run16 wholes{};     ///< Less their tails.
  Run16 dither{};
  /// The coefficients' own fractions until they are rounded. Then what lies below `wholes`, if
  /// there are tails.
  Run16 fractions{};
  Run16 ranks{};   ///< Of each point, by its distance from its prediction.
  Run16 errors{};  ///< The last two rounding errors, in a byte. Two rows share a row of words.
  Run<std::int32_t> points{};
  Run<std::int32_t> tails{};

  [[nodiscard]] const Run16& below_wholes(Scale scale) const {
    return scale.tail_bits() > 0 ? fractions : dither;
  }
};

/// A history is touched once a step, so it is never in the cache. The loops that read it fetch
/// this many values ahead.
inline constexpr int kHistoryAhead = 3 * kGroupSize;

}  // namespace sbx::codec
