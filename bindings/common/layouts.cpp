#include "common/layouts.hpp"

#include <fmt/format.h>

#include <numeric>

#include "sbx/error.hpp"

namespace sbx::bindings {
namespace {

std::vector<Block> blocks_of(const Subarrays& array) {
  const Index3 stride = dense_strides(array.shape);
  std::vector<Block> blocks;
  for (std::size_t peer = 0; peer < array.parts.size(); ++peer) {
    const Box& part = array.parts[peer];
    if (volume(part.extent) == 0) continue;
    if (intersect(part, {.extent = array.shape}) != part) {
      throw Error(Exit::bad_input,
                  fmt::format("the subarray for rank {} reaches outside its array", peer));
    }
    const auto offset =
        std::inner_product(stride.begin(), stride.end(), part.origin.begin(), std::int64_t{0});
    blocks.push_back({static_cast<int>(peer), offset, part.extent, stride});
  }
  return blocks;
}

}  // namespace

std::size_t size_of(MPI_Comm comm) {
  if (comm == MPI_COMM_NULL) throw Error(Exit::bad_input, "the communicator is MPI_COMM_NULL");
  int size = 0;
  MPI_Comm_size(comm, &size);
  return static_cast<std::size_t>(size);
}

void require_one_for_each_rank(MPI_Comm part, std::initializer_list<std::size_t> sizes) {
  for (const auto size : sizes) {
    if (size != size_of(part)) {
      throw Error(
          Exit::bad_input,
          fmt::format("the plan has a list of {} entries, but its communicator has {} ranks", size,
                      size_of(part)));
    }
  }
}

Layout layout_of(MPI_Comm part, const Segments& send, const Segments& receive) {
  require_one_for_each_rank(part, {send.counts.size(), send.offsets.size(), receive.counts.size(),
                                   receive.offsets.size()});
  Layout layout = alltoallv(send.counts, send.offsets, receive.counts, receive.offsets);
  layout.comm = part;
  return layout;
}

Layout layout_of(MPI_Comm part, const Subarrays& send, const Subarrays& receive) {
  require_one_for_each_rank(part, {send.parts.size(), receive.parts.size()});
  Layout layout{blocks_of(send), blocks_of(receive), part};
  layout.from_extent = send.shape;
  layout.to_extent = receive.shape;
  return layout;
}

}  // namespace sbx::bindings
