#include "spectral/layout/lines.hpp"

#include <algorithm>

#include "spectral/layout/cuts.hpp"

namespace sbx::spectral {
namespace {

/// Keeps the ranks that no plane across `axis` parts from `own` without cutting a box.
void narrow(Row& row, std::span<const Box> homes, const Box& own, int axis) {
  std::ranges::sort(row.ranks, {}, [&](int rank) { return homes[rank].origin[axis]; });
  std::vector<int> kept;
  std::int64_t end = 0;
  for (const int rank : row.ranks) {
    const auto start = homes[rank].origin[axis];
    if (start >= end && start > own.origin[axis]) break;
    if (start >= end) {
      kept.clear();
      row.box.origin[axis] = start;
    }
    kept.push_back(rank);
    end = std::max(end, start + homes[rank].extent[axis]);
  }
  row.box.extent[axis] = end - row.box.origin[axis];
  row.ranks = kept;
}

}  // namespace

Row row_of(std::span<const Box> homes, int rank, int axis) {
  Row row;
  if (volume(homes[rank].extent) == 0) return row;
  for (int other = 0; other < std::ssize(homes); ++other) {
    const Box& box = homes[other];
    if (volume(box.extent) == 0) continue;
    row.ranks.push_back(other);
    row.box.extent[axis] = std::max(row.box.extent[axis], box.origin[axis] + box.extent[axis]);
  }
  for (std::size_t before = 0; before != row.ranks.size();) {
    before = row.ranks.size();
    for (const int other_axis : across(axis)) narrow(row, homes, homes[rank], other_axis);
  }
  std::ranges::sort(row.ranks, {}, [&](int member) { return homes[member].origin; });
  return row;
}

Box lines_of(const Row& row, int rank, int axis, bool coded) {
  if (row.ranks.empty()) return {};
  const auto parts = static_cast<int>(row.ranks.size());
  const int outer = across(axis)[0];
  const int inner = across(axis)[1];
  const auto cost = [&](int strips) {
    const double height = divide_up(row.box.extent[outer] * divide_up(parts, strips), parts);
    const double width = divide_up(row.box.extent[inner], parts / strips);
    return (height + (coded ? 4 : 0)) * (width + 4);
  };
  int best = 1;
  for (int strips = 2; strips <= std::min<std::int64_t>(parts, row.box.extent[outer]); ++strips) {
    if (cost(strips) <= cost(best)) best = strips;
  }
  const auto index = static_cast<int>(std::ranges::find(row.ranks, rank) - row.ranks.begin());
  const auto [strip, piece, pieces] = seat(even_starts(parts, best), index);
  const int first = index - piece;
  return cut(cut(row.box, outer, first, first + pieces, parts), inner, piece, piece + 1, pieces);
}

}  // namespace sbx::spectral
