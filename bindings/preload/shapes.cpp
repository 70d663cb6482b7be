#include "preload/shapes.hpp"

#include <vector>

#include "exchange/layout/chunks.hpp"

namespace sbx::preload {
namespace {

struct Shape {
  Index3 extent{};
  std::int64_t dense = 0;
};

/// A rank's two blocks with one peer.
struct Shapes {
  Shape send;
  Shape receive;
};

Shape shape_of(const Block& block) {
  const bool dense = exchange::reach({&block, 1}) - block.offset == volume(block.extent);
  return {block.extent, dense ? 1 : 0};
}

bool is_flat(const Shape& shape) { return shape.extent[2] == volume(shape.extent); }

Index3 stated_extent(std::int64_t values, const Settings& settings) {
  for (const auto [rows, reals] : settings.planes) {
    if (values % (rows * reals) == 0) return {values / (rows * reals), rows, reals};
  }
  return {1, 1, values};
}

/// Both ends of a block compute this, from the same arguments.
std::optional<Index3> common_extent(const Shape& sent, const Shape& received,
                                    const Settings& settings) {
  if (volume(sent.extent) != volume(received.extent)) return std::nullopt;
  if (is_flat(sent) && is_flat(received)) return stated_extent(sent.extent[2], settings);
  if (sent.extent == received.extent || (received.dense != 0 && !is_flat(sent))) return sent.extent;
  if (sent.dense != 0) return received.extent;
  return std::nullopt;
}

bool reshape(Block& block, const std::optional<Index3>& extent) {
  if (extent && *extent != block.extent) {
    block.extent = *extent;
    block.stride = dense_strides(*extent);
  }
  return extent.has_value();
}

}  // namespace

std::optional<Layout> with_common_shapes(const comm::Communicator& comm, Layout layout,
                                         const Settings& settings) {
  std::vector<Shapes> mine(comm.size());
  std::vector<Shapes> theirs(comm.size());
  for (const auto& block : layout.send) mine[block.peer].send = shape_of(block);
  for (const auto& block : layout.receive) mine[block.peer].receive = shape_of(block);
  comm::check(MPI_Alltoall(mine.data(), sizeof(Shapes), MPI_BYTE, theirs.data(), sizeof(Shapes),
                           MPI_BYTE, comm.get()),
              "MPI_Alltoall");

  bool joined = true;
  for (auto& block : layout.send) {
    const int peer = block.peer;
    joined &= reshape(block, common_extent(mine[peer].send, theirs[peer].receive, settings));
  }
  for (auto& block : layout.receive) {
    const int peer = block.peer;
    joined &= reshape(block, common_extent(theirs[peer].send, mine[peer].receive, settings));
  }
  if (comm.all_reduce(joined ? 1 : 0, MPI_MIN) == 0) return std::nullopt;
  return layout;
}

}  // namespace sbx::preload
