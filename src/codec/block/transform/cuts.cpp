#include "codec/block/transform/cuts.hpp"

#include <algorithm>

#include "codec/block/transform/cosines.hpp"
#include "codec/kernels/aligned.hpp"

namespace sbx::codec {
namespace {

// What flows in over a tile's faces cannot be predicted, so larger tiles take fewer bits. These
// still fit the second cache.
constexpr std::int64_t kMostValues = 65536;

// A tile needs this many rows for its strips to be narrow in wavenumber.
constexpr std::int64_t kLeastRows = 256;
constexpr std::int64_t kLeastValues = 16384;

// In the unit of `Cosines::cost`: of a place in a padded row, and of one in a strip.
constexpr int kRowCost = 40;
constexpr int kStripCost = 120;

std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

// How many pieces each axis is cut into. Cutting a spectral axis loses nothing, so it goes first.
Index3 count_pieces(const Geometry& geometry) {
  const auto& [extent, axes, unknown] = geometry;
  Index3 pieces;
  for (int axis = 0; axis < 3; ++axis) pieces[axis] = divide_up(extent[axis], kLongestLine);
  if (axes[0].kind == Axis::Kind::modes) {
    pieces[0] = divide_up(extent[0], divide_up(kLeastValues / 8, extent[1] * extent[2]));
    pieces[0] = std::max(pieces[0], divide_up(extent[0], kLongestLine));
  }
  for (;;) {
    Index3 length;
    for (int axis = 0; axis < 3; ++axis) length[axis] = divide_up(extent[axis], pieces[axis]);
    if (volume(length) <= kMostValues) return pieces;
    if (length[2] < 2 * kLanes) length[2] = 0;
    for (int axis = 0; axis < 3; ++axis) {
      if (axes[axis].kind != Axis::Kind::spatial) length[axis] *= 4;
    }
    ++pieces[std::ranges::max_element(length) - length.begin()];
  }
}

std::vector<Cut> cut(std::int64_t extent, int length, std::int64_t stacked) {
  std::vector<Cut> cuts;
  for (std::int64_t start = 0; start < extent;) {
    const auto piece = std::min<std::int64_t>(length, extent - start);
    const auto count = std::min(stacked, (extent - start) / piece);
    cuts.push_back({start, static_cast<int>(piece), static_cast<int>(count)});
    start += piece * count;
  }
  return cuts;
}

// All pieces but the last have one length. It is up to a fifth over their mean, if that is faster.
// `rows` is 0 unless this is axis 2.
std::vector<Cut> best_cut(std::int64_t extent, std::int64_t pieces, const Axis& along, int rows) {
  const int unit = along.complex ? 2 : 1;
  // A thin tile makes up its rows from several pieces.
  const auto stacked = rows > 0 ? divide_up(kLeastRows, rows) : 1;
  const auto cost = [&](int longest) {
    std::int64_t sum = 0;
    for (const auto& [start, length, count] : cut(extent, longest, stacked)) {
      const int transform = along.kind == Axis::Kind::spatial ? Cosines::cost(length / unit) : 0;
      sum += transform * length * count * std::max(rows, 1) +
             kRowCost * round_up(length * count, kLanes) * rows +
             kStripCost * round_up(rows * count, kLanes) * length;
    }
    return sum;
  };
  const int least = round_up(static_cast<int>(divide_up(extent, pieces)), unit);
  int best = least;
  for (int length = least + unit; length <= std::min(least * 6 / 5, kLongestLine); length += unit) {
    if (2 * (extent - (pieces - 1) * length) >= length && cost(length) < cost(best)) best = length;
  }
  return cut(extent, best, stacked);
}

}  // namespace

std::array<std::vector<Cut>, 3> cut_into_tiles(const Geometry& geometry) {
  const auto& [extent, axes, unknown] = geometry;
  if (volume(extent) == 0) return {};
  const auto pieces = count_pieces(geometry);
  auto x = best_cut(extent[0], pieces[0], axes[0], 0);
  auto y = best_cut(extent[1], pieces[1], axes[1], 0);
  const int rows = x[0].length * y[0].length;
  const auto for_rows = std::min(divide_up(2 * kLanes, rows), extent[2] / kLanes);
  auto z = best_cut(extent[2], std::max(pieces[2], for_rows), axes[2], rows);
  return {std::move(x), std::move(y), std::move(z)};
}

}  // namespace sbx::codec
