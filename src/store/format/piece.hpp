// One rank's part of a set: a header, then one coded section for each item.
#pragma once

#include <span>
#include <vector>

#include "store/format/names.hpp"
#include "store/format/serial.hpp"

namespace sbx::checkpoint {

/// Pieces are read, sent and written in segments, which bounds both memory and each wait for a
/// disk. The checksum chains over them, so this size is part of the format.
inline constexpr std::int64_t kSegmentBytes = 1 << 20;

using Sections = std::vector<std::span<const std::byte>>;

/// A piece that is yet to be stored. It holds the sections as the codecs left them, uncopied.
class PieceImage {
 public:
  PieceImage(const PieceId& id, std::vector<Buffer> sections);

  std::int64_t size() const { return size_; }
  std::uint64_t checksum() const;
  /// The bytes of the file from `offset` on, at most `kSegmentBytes` of them.
  Buffer segment(std::int64_t offset) const;

 private:
  std::vector<Buffer> parts_;
  std::int64_t size_ = 0;
};

std::uint64_t piece_checksum(std::span<const std::byte> file);

/// Throws `Exit::halted` if `file` is malformed or is another piece than `id`.
Sections parse_piece(std::span<const std::byte> file, const PieceId& id);

}  // namespace sbx::checkpoint
