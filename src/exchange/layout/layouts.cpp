// The layouts of the usual exchanges.
#include <fmt/format.h>

#include <map>

#include "comm/communicator.hpp"
#include "sbx/error.hpp"
#include "sbx/plan.hpp"

namespace sbx {
namespace {

/// Adds the part of the dense box `mine` that lies in the peer's box, if there is one.
void add_overlap(std::vector<Block>& blocks, int peer, const Box& mine, const Box& theirs) {
  const Box common = intersect(mine, theirs);
  if (volume(common.extent) == 0) return;
  Block block{peer, 0, common.extent, dense_strides(mine.extent), common.origin};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    block.offset += (common.origin[axis] - mine.origin[axis]) * block.stride[axis];
  }
  blocks.push_back(block);
}

/// Counts how often boxes cover each cell. A box is a signed sum of the octants at its 8 corners,
/// so the counts are all 0 just if the signs cancel at every corner.
class Coverage {
 public:
  void add(const Box& box, int times) {
    if (volume(box.extent) == 0) return;
    for (unsigned corner = 0; corner < 8; ++corner) {
      Index3 at = box.origin;
      int sign = times;
      for (std::size_t axis = 0; axis < 3; ++axis) {
        if (((corner >> axis) & 1U) == 0) continue;
        at[axis] += box.extent[axis];
        sign = -sign;
      }
      if ((signs_[at] += sign) == 0) signs_.erase(at);
    }
  }
  [[nodiscard]] bool cancels() const { return signs_.empty(); }

 private:
  std::map<Index3, int> signs_;
};

/// The array of an empty box is never touched, so any will do.
std::optional<Index3> array_extent(const Box& box) {
  return volume(box.extent) > 0 ? std::optional(box.extent) : std::nullopt;
}

std::vector<Block> lines(std::span<const std::int64_t> counts,
                         std::span<const std::int64_t> offsets) {
  if (counts.size() != offsets.size()) {
    throw Error(Exit::bad_input, fmt::format("alltoallv got {} counts but {} offsets",
                                             counts.size(), offsets.size()));
  }
  std::vector<Block> blocks;
  for (std::size_t peer = 0; peer < counts.size(); ++peer) {
    if (counts[peer] == 0) continue;
    const Index3 extent{1, 1, counts[peer]};
    blocks.push_back({static_cast<int>(peer), offsets[peer], extent, dense_strides(extent)});
  }
  return blocks;
}

}  // namespace

Layout transpose(MPI_Comm comm, const Box& from, const Box& to) {
  const auto own = comm::Communicator::borrow(comm);
  const auto boxes = own.all_gather(std::array{from, to});
  Layout layout{{}, {}, comm, array_extent(from), array_extent(to)};
  Coverage coverage;
  coverage.add(to, -1);
  for (int peer = 0; peer < own.size(); ++peer) {
    add_overlap(layout.send, peer, from, boxes[peer][1]);
    add_overlap(layout.receive, peer, to, boxes[peer][0]);
    coverage.add(intersect(to, boxes[peer][0]), 1);
  }
  const int bad_rank = own.all_reduce(coverage.cancels() ? own.size() : own.rank(), MPI_MIN);
  if (bad_rank < own.size()) {
    throw Error(Exit::bad_input,
                fmt::format("transpose: the `from` boxes do not cover the `to` box of rank {} "
                            "exactly once; check their origins",
                            bad_rank));
  }
  return layout;
}

Layout alltoallv(std::span<const std::int64_t> send_counts,
                 std::span<const std::int64_t> send_offsets,
                 std::span<const std::int64_t> receive_counts,
                 std::span<const std::int64_t> receive_offsets) {
  return {lines(send_counts, send_offsets), lines(receive_counts, receive_offsets)};
}

Layout reverse(const Layout& layout) {
  return {layout.receive, layout.send, layout.comm, layout.to_extent, layout.from_extent};
}

}  // namespace sbx
