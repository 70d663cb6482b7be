#include "exchange/takeover/shapes.hpp"

#include <vector>

#include "exchange/layout/chunks.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange {
namespace {

struct Shape {
  Index3 extent{};
  std::int64_t dense = 0;
};

Shape shape_of(const Block& block) {
  const bool dense = reach({&block, 1}) - block.offset == volume(block.extent);
  return {block.extent, dense ? 1 : 0};
}

bool is_flat(const Shape& shape) { return shape.extent[2] == volume(shape.extent); }

Index3 flat_extent(std::int64_t values, std::span<const Plane> planes) {
  for (const auto [rows, reals] : planes) {
    if (values % (rows * reals) == 0) return {values / (rows * reals), rows, reals};
  }
  return {1, 1, values};
}

/// Both ends of a block compute this, from the same arguments.
std::optional<Index3> common_extent(const Shape& sent, const Shape& received,
                                    std::span<const Plane> planes) {
  if (volume(sent.extent) != volume(received.extent)) return std::nullopt;
  if (is_flat(sent) && is_flat(received)) return flat_extent(sent.extent[2], planes);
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

/// Tells the peers of `told` their blocks' shapes, and returns what those of `heard` say of theirs.
std::vector<Shape> swap_shapes(const comm::Communicator& comm, std::span<const Block> told,
                               std::span<const Block> heard) {
  std::vector<Shape> mine(told.size());
  std::vector<Shape> theirs(heard.size());
  std::vector<comm::Request> requests;
  for (std::size_t i = 0; i < heard.size(); ++i) {
    const auto bytes = std::as_writable_bytes(std::span(&theirs[i], 1));
    requests.push_back(comm.receive(bytes, heard[i].peer, kShapeTag));
  }
  for (std::size_t i = 0; i < told.size(); ++i) {
    mine[i] = shape_of(told[i]);
    requests.push_back(comm.send(std::as_bytes(std::span(&mine[i], 1)), told[i].peer, kShapeTag));
  }
  for (comm::Request& request : requests) request.wait();
  return theirs;
}

}  // namespace

std::optional<Layout> with_common_shapes(const comm::Communicator& comm, Layout layout,
                                         std::span<const Plane> planes) {
  const auto as_sent = swap_shapes(comm, layout.send, layout.receive);
  const auto as_received = swap_shapes(comm, layout.receive, layout.send);
  bool joined = true;
  for (std::size_t i = 0; i < layout.send.size(); ++i) {
    Block& block = layout.send[i];
    joined &= reshape(block, common_extent(shape_of(block), as_received[i], planes));
  }
  for (std::size_t i = 0; i < layout.receive.size(); ++i) {
    Block& block = layout.receive[i];
    joined &= reshape(block, common_extent(as_sent[i], shape_of(block), planes));
  }
  if (comm.all_reduce(joined ? 1 : 0, MPI_MIN) == 0) return std::nullopt;
  return layout;
}

}  // namespace sbx::exchange
