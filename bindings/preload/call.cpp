#include "preload/call.hpp"

#include "exchange/layout/chunks.hpp"
#include "preload/datatype.hpp"

namespace sbx::preload {
namespace {

std::int64_t offset_bytes(const Side& side, int peer) {
  if (side.types != nullptr) return side.displacements[peer];
  const std::int64_t items =
      side.displacements != nullptr ? side.displacements[peer] : std::int64_t{peer} * side.count;
  return items * extent_of(side.type);
}

bool is_aligned(const void* buffer, int real_bytes) {
  return buffer != MPI_BOTTOM && reinterpret_cast<std::uintptr_t>(buffer) % real_bytes == 0;
}

/// Returns whether every block was understood, and had the precision of those before it.
bool add_blocks(const Side& side, int ranks, int bytes_hold, std::vector<Block>& blocks,
                int& real_bytes) {
  for (int peer = 0; peer < ranks; ++peer) {
    if (side.bytes_for(peer) == 0) continue;
    auto typed =
        block_of(side.type_for(peer), side.count_for(peer), offset_bytes(side, peer), bytes_hold);
    if (!typed || side.count_for(peer) < 0) return false;
    if (real_bytes != 0 && real_bytes != typed->real_bytes) return false;
    real_bytes = typed->real_bytes;
    if (!is_aligned(side.buffer, real_bytes)) return false;
    typed->block.peer = peer;
    blocks.push_back(typed->block);
  }
  return true;
}

bool overlap(const Call& call, const Description& description) {
  const auto from = reinterpret_cast<std::intptr_t>(call.send.buffer);
  const auto to = reinterpret_cast<std::intptr_t>(call.receive.buffer);
  return from < to + description.to_size * description.real_bytes &&
         to < from + description.from_size * description.real_bytes;
}

}  // namespace

int size_of(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

std::int64_t bytes_of(std::int64_t count, MPI_Datatype type) {
  MPI_Count item_bytes = 0;
  if (count != 0 && type != MPI_DATATYPE_NULL) MPI_Type_size_x(type, &item_bytes);
  return count * item_bytes;
}

std::int64_t Side::bytes_for(int peer) const { return bytes_of(count_for(peer), type_for(peer)); }

std::int64_t Call::bytes() const {
  std::int64_t total = 0;
  for (int peer = 0, ranks = size_of(comm); peer < ranks; ++peer) total += receive.bytes_for(peer);
  return total;
}

std::optional<Description> describe(const Call& call, int bytes_hold) {
  if (call.send.buffer == MPI_IN_PLACE) return std::nullopt;
  const int ranks = size_of(call.comm);
  Description result;
  if (!add_blocks(call.send, ranks, bytes_hold, result.layout.send, result.real_bytes) ||
      !add_blocks(call.receive, ranks, bytes_hold, result.layout.receive, result.real_bytes)) {
    return std::nullopt;
  }
  result.from_size = exchange::reach(result.layout.send);
  result.to_size = exchange::reach(result.layout.receive);
  if (overlap(call, result)) return std::nullopt;
  return result;
}

}  // namespace sbx::preload
