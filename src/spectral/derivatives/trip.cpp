#include "spectral/derivatives/trip.hpp"

#include <algorithm>
#include <set>

#include "exchange/layout/chunks.hpp"
#include "spectral/derivatives/faces.hpp"

namespace sbx::spectral::by_axis {
namespace {

Block block_of(int peer, const Box& whole, const Box& box) {
  Block block{peer, 0, box.extent, dense_strides(whole.extent), box.origin};
  for (int axis = 0; axis < 3; ++axis) {
    block.offset += (box.origin[axis] - whole.origin[axis]) * block.stride[axis];
  }
  return block;
}

/// Cuts `lines` across, as the pipeline would cut its thickest block.
std::vector<Box> cut_lines(const Box& lines, int axis, std::int64_t thickest, bool far) {
  if (volume(lines.extent) == 0) return {};
  Box thick = lines;
  thick.extent[axis] = thickest;
  const Block block = block_of(1, thick, thick);
  std::vector<Box> boxes;
  for (const auto& chunk : exchange::cut({&block, 1}, axis, {0, {0, far ? 1 : 0}})) {
    boxes.push_back({chunk.block.origin, chunk.block.extent});
    boxes.back().extent[axis] = lines.extent[axis];
  }
  return boxes;
}

std::vector<Segment> common_cuts(std::span<const Block> blocks, int axis) {
  std::set<std::int64_t> ends;
  for (const Block& block : blocks) {
    ends.insert({block.origin[axis], block.origin[axis] + block.extent[axis]});
  }
  std::vector<Segment> pieces;
  for (auto end = ends.begin(), start = end++; end != ends.end(); start = end++) {
    pieces.push_back({*start, *end - *start});
  }
  return pieces;
}

/// Of the blocks from `first` on.
std::vector<Sheaf> sheaves_of(Box box, std::span<const Block> all, std::size_t first, int axis) {
  const auto blocks = all.subspan(first);
  const auto [a, b] = across(axis);
  std::vector<Sheaf> sheaves;
  for (const Segment& outer : common_cuts(blocks, a)) {
    for (const Segment& inner : common_cuts(blocks, b)) {
      std::tie(box.origin[a], box.extent[a]) = std::tie(outer.start, outer.size);
      std::tie(box.origin[b], box.extent[b]) = std::tie(inner.start, inner.size);
      Sheaf& sheaf = sheaves.emplace_back(Sheaf{box, {}});
      for (auto i = first; i < all.size(); ++i) {
        if (volume(intersect(box, {all[i].origin, all[i].extent}).extent) > 0)
          sheaf.blocks.push_back(i);
      }
    }
  }
  return sheaves;
}

}  // namespace

Trip plan_trip(const Context& context, int axis, bool lossy) {
  const int rank = context.comm.rank();
  const Row row = row_of(context.homes, rank, axis);
  bool far = false;
  std::int64_t thickest = 0;
  for (const int peer : row.ranks) {
    far = far || context.machines[peer] != context.machines[rank];
    thickest = std::max(thickest, context.homes[peer].extent[axis]);
  }
  const auto add_overlap = [](std::vector<Block>& blocks, int peer, const Box& whole, const Box& a,
                              const Box& b) {
    const Box common = intersect(a, b);
    if (volume(common.extent) > 0) blocks.push_back(block_of(peer, whole, common));
  };

  Trip trip{lines_of(row, rank, axis, lossy && far), {}, {}};
  for (const int peer : row.ranks) {
    for (const Box& box : cut_lines(lines_of(row, peer, axis, lossy && far), axis, thickest, far)) {
      add_overlap(trip.out.send, peer, context.home(), context.home(), box);
    }
  }
  auto& received = trip.out.receive;
  for (const Box& box : cut_lines(trip.lines, axis, thickest, far)) {
    const auto first = received.size();
    for (const int peer : row.ranks)
      add_overlap(received, peer, trip.lines, context.homes[peer], box);
    trip.stages.push_back({first, received.size(), sheaves_of(box, received, first, axis)});
  }
  return trip;
}

}  // namespace sbx::spectral::by_axis
