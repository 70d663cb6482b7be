#include "base/bytes.hpp"

#include <fmt/format.h>

#include "sbx/error.hpp"

namespace sbx::base {

void ByteWriter::put_bytes(std::span<const std::byte> bytes) {
  out_->insert(out_->end(), bytes.begin(), bytes.end());
}

void ByteWriter::put_varint(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out_->push_back(static_cast<std::byte>(value | 0x80));
  out_->push_back(static_cast<std::byte>(value));
}

void ByteWriter::put_string(std::string_view text) {
  put_varint(text.size());
  put_bytes(std::as_bytes(std::span(text)));
}

std::span<const std::byte> ByteReader::get_bytes(std::uint64_t count) {
  if (count > rest_.size()) fail("it is cut short");
  const auto bytes = rest_.first(count);
  rest_ = rest_.subspan(count);
  return bytes;
}

std::uint64_t ByteReader::get_varint() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = get<std::uint8_t>();
    if (shift == 63 && byte > 1) break;
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  fail("a number does not fit in 64 bits");
}

std::string ByteReader::get_string() {
  const auto bytes = get_bytes(get_varint());
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void ByteReader::expect_end() const {
  if (!rest_.empty()) fail(fmt::format("{} bytes follow its end", rest_.size()));
}

void ByteReader::fail(std::string_view reason) const {
  throw Error(Exit::halted, fmt::format("damaged {}: {}", what_, reason));
}

}  // namespace sbx::base
