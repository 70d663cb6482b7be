#include "codec/modes/edge_modes.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sbx::codec {

Columns coupling(std::span<const double> taps, Segment to, Segment from) {
  return {to.size, from.size, [=](std::int64_t column, std::span<double> values) {
            const auto n = std::ssize(taps);
            auto lag = ((to.start - from.start - column) % n + n) % n;
            for (double& value : values) {
              value = taps[lag];
              lag = lag + 1 < n ? lag + 1 : 0;
            }
          }};
}

Modes edge_modes(std::span<const double> taps, std::int64_t size, double cut, std::int64_t least) {
  const std::vector<double> only(taps.begin(), taps.end());
  return edge_modes(std::span(&only, 1), size, cut, least);
}

Modes edge_modes(std::span<const std::vector<double>> family, std::int64_t size, double cut,
                 std::int64_t least) {
  SBX_ASSERT(!family.empty() && size <= std::ssize(family.front()));
  const Segment rest{size, std::ssize(family.front()) - size};
  std::vector<std::vector<double>> scaled(family.begin(), family.end());
  for (auto& taps : scaled) {
    SBX_ASSERT(taps.size() == family.front().size());
    const double norm = norm_of(taps);
    for (double& tap : taps) tap = norm > 0 ? tap / norm : 0;
  }
  const auto fill = [&](std::int64_t column, std::span<double> values) {
    const auto& taps = scaled[column % std::ssize(scaled)];
    coupling(taps, {0, size}, rest).fill(column / std::ssize(scaled), values);
  };
  // A transposed convolution is the mirrored one, so mirrored modes serve both directions.
  return mirrored_modes({size, rest.size * std::ssize(scaled), fill}, cut, least);
}

}  // namespace sbx::codec
