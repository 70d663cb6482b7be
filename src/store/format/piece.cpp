#include "store/format/piece.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "store/format/header.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::string_view kMagic = "SBXPIECE";

struct Table {
  PieceId id;
  std::vector<std::int64_t> sizes;

  static auto fields(auto& s) { return std::tie(s.id, s.sizes); }
};

}  // namespace

PieceImage::PieceImage(const PieceId& id, std::vector<Buffer> sections)
    : parts_(std::move(sections)) {
  Table table{id, {}};
  for (const Buffer& section : parts_) table.sizes.push_back(std::ssize(section));
  base::ByteWriter out(*parts_.emplace(parts_.begin()));
  write_header(out, kMagic);
  Serial::write(out, table);
  for (const Buffer& part : parts_) size_ += std::ssize(part);
}

std::uint64_t PieceImage::checksum() const {
  std::uint64_t sum = 0;
  for (std::int64_t at = 0; at < size_; at += kSegmentBytes) sum = base::checksum(segment(at), sum);
  return sum;
}

Buffer PieceImage::segment(std::int64_t offset) const {
  Buffer bytes;
  bytes.reserve(std::clamp<std::int64_t>(size_ - offset, 0, kSegmentBytes));
  for (const Buffer& part : parts_) {
    const auto skipped = std::min(offset, std::ssize(part));
    const auto count = std::min(std::ssize(part) - skipped, kSegmentBytes - std::ssize(bytes));
    bytes.insert(bytes.end(), part.begin() + skipped, part.begin() + skipped + count);
    offset -= skipped;
  }
  return bytes;
}

std::uint64_t piece_checksum(std::span<const std::byte> file) {
  std::uint64_t sum = 0;
  for (std::int64_t at = 0; at < std::ssize(file); at += kSegmentBytes) {
    sum = base::checksum(file.subspan(at, std::min(kSegmentBytes, std::ssize(file) - at)), sum);
  }
  return sum;
}

Sections parse_piece(std::span<const std::byte> file, const PieceId& id) {
  base::ByteReader in(file, "piece");
  read_header(in, kMagic);
  Table table;
  Serial::read(in, table);
  if (table.id != id) in.fail("it is " + piece_name(table.id));
  Sections sections;
  for (const std::int64_t size : table.sizes) sections.push_back(in.get_bytes(size));
  in.expect_end();
  return sections;
}

}  // namespace sbx::checkpoint
