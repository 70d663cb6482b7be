// A checksum says that something has changed. A parity says whether that was one bit.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

namespace sbx::base {

/// The XOR of all words.
inline std::uint64_t parity(std::span<const std::byte> bytes) {
  std::uint64_t sum = 0;
  std::uint64_t word = 0;
  for (; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    sum ^= word;
  }
  for (std::size_t i = 0; i < bytes.size(); ++i)
    sum ^= std::to_integer<std::uint64_t>(bytes[i]) << 8 * i;
  return sum;
}

/// Its place in a word, if two parities differ in just one bit.
inline std::optional<int> flipped_bit(std::uint64_t before, std::uint64_t after) {
  if (!std::has_single_bit(before ^ after)) return {};
  return std::countr_zero(before ^ after);
}

}  // namespace sbx::base
