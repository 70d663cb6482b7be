// Predicts a group's points from its past, with a lattice filter.
//
// Stage m keeps the backward prediction error b[m] of the step before. With f[0] = b'[0] = x:
//   f[m + 1] = f[m] - k[m] b[m]        b'[m + 1] = b[m] - k[m] f[m]
// so the prediction of x is the sum of k[m] b[m]. Each b[m] holds only what the stages before it do
// not, and is rounded to a few bits: that is what makes a deep history affordable.
#pragma once

#include <array>
#include <cstdint>

#include "codec/block/groups/quantiser.hpp"

namespace sbx::codec {

inline constexpr int kMaxOrder = 4;
inline constexpr int kMinWidth = 2;
inline constexpr int kMaxWidth = 22;
inline constexpr int kWordBits = 31;
inline constexpr float kReflectionUnit = 1.0F / 32767;

/// The encoder's choices for a group. They travel only when they change.
struct Filter {
  std::uint8_t order = 0;
  bool shaped = false;                               ///< From the next step on.
  std::array<std::uint8_t, kMaxOrder> width{};       ///< The bits that a value of b[m] keeps, or 0.
  std::array<std::int16_t, kMaxOrder> reflection{};  ///< k[m], in `kReflectionUnit`.

  friend bool operator==(const Filter&, const Filter&) = default;

  /// A coefficient's stages share two words. The first takes as many as fit, from its top down.
  struct Words {
    std::array<int, 2> width{};
    std::array<int, kMaxOrder> ends{};  ///< Of each stage, in bits from the first one's start.

    [[nodiscard]] int of(int stage) const { return ends[stage] > kWordBits ? 1 : 0; }
  };

  [[nodiscard]] Words words() const {
    Words words;
    int end = 0;
    for (int m = 0; m < kMaxOrder; ++m) {
      words.ends[m] = end += width[m];
      words.width[0] = end > kWordBits ? words.width[0] : end;
    }
    words.width[1] = end - words.width[0];
    return words;
  }

  /// Of the packed b[m] of `count` coefficients.
  [[nodiscard]] std::size_t bytes(int count) const {
    const auto widths = words().width;
    return packed_bytes(widths[0], count) + packed_bytes(widths[1], count);
  }
};

/// What one level of each packed b[m] stands for.
using Steps = std::array<float, kMaxOrder>;

/// The b[m] of the step before. Those from `order` on come out as zero.
struct Past {
  int order = 0;
  /// `b[m] = (words[word[m]] & mask[m]) * step[m] + offset[m]`.
  std::array<int, kMaxOrder> word{};
  std::array<std::int32_t, kMaxOrder> mask{};
  Steps step{};
  Steps offset{};
  std::array<Run<std::int32_t>, 2> words{};
};

/// The b'[m] of this step, and their largest magnitudes.
struct Present {
  std::array<Run<float>, kMaxOrder> errors{};
  std::array<float, kMaxOrder> largest{};
};

/// From points to ranks, and the reverse. Both return
/// the points' sum, which shows that both ends predicted alike.
std::uint32_t rank_points(Group& group, const Past& past, const Filter& filter, Present& present);
std::uint32_t find_points(Group& group, const Past& past, const Filter& filter, Present& present);

/// Packs `present` into `filter.bytes(count)`, and unpacks it a step later. `rescale` is the
/// lattice's old spacing over its new one.
Steps remember(const Present& present, const Filter& filter, int count, std::byte* packed);
void recall(const std::byte* packed, const Filter& filter, const Steps& steps, float rescale,
            int count, Past& past);

/// Burg's fit of each stage to one step's points.
struct Fit {
  int order = 0;
  std::array<std::int16_t, kMaxOrder> reflection{};
  std::array<float, kMaxOrder + 1> variance{};  ///< Of f[m].
};

Fit fit(const Group& group, const Past& past);

}  // namespace sbx::codec
