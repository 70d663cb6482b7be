// A convolution's result in one block of a line is the block's own share, plus what the rest of the
// line adds. For a derivative, the second lies in 13 to 41 *edge modes*, however long the block is.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "codec/modes/principal_modes.hpp"
#include "codec/modes/taps.hpp"

namespace sbx::codec {

/// Some neighbouring points of a periodic line.
struct Segment {
  std::int64_t start = 0;
  std::int64_t size = 0;
  friend auto operator<=>(const Segment&, const Segment&) = default;
};

/// What each value of `from` adds to the values of `to`. It refers to `taps`.
Columns coupling(std::span<const double> taps, Segment to, Segment from);

/// The edge modes of any block of `size` points: even and odd in turn, and at least `least` of
/// them. They hold both what the rest of the line adds to the block, and all that it needs of the
/// block. Strengths are shares of `norm_of(taps)`, and those under `cut` are left out.
Modes edge_modes(std::span<const double> taps, std::int64_t size, double cut,
                 std::int64_t least = 0);

/// One basis for several convolutions, such as the symbols of a family.
Modes edge_modes(std::span<const std::vector<double>> family, std::int64_t size, double cut,
                 std::int64_t least = 0);

}  // namespace sbx::codec
