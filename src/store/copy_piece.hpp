#pragma once

#include "base/checksum.hpp"
#include "store/format/piece.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {

/// Gives `write` each segment of the piece and its offset, and then returns whether they were the
/// listed ones.
template <class Write>
bool copy_piece(const Store& from, const PieceId& id, const PieceEntry& entry, const Write& write) {
  Digest copied;
  for (std::int64_t offset = 0; offset < entry.size && offset == copied.size;
       offset += kSegmentBytes) {
    Buffer segment;
    try {
      segment = from.read(piece_name(id), offset, kSegmentBytes);
    } catch (const std::system_error&) {
      return false;
    }
    copied = {offset + std::ssize(segment), base::checksum(segment, copied.checksum)};
    write(offset, std::span<const std::byte>(segment));
  }
  return copied == Digest{entry.size, entry.checksum};
}

}  // namespace sbx::checkpoint
