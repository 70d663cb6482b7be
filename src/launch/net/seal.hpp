// Authenticated frames on a byte stream: a 4-byte size, the message, and a 16-byte tag.
// The tag is keyed BLAKE2b over the frame's number and the message, so a frame cannot be changed,
// dropped, repeated or moved to another connection unnoticed. Messages are not encrypted.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace sbx::launch {

using Key = std::array<std::byte, 32>;

inline constexpr std::size_t kMaxMessageBytes = std::size_t{64} << 20;

Key random_key();
/// The same in hexadecimal.
std::string random_text();
/// Keyed BLAKE2b of the parts, one after the other.
Key derive(const Key& key, std::initializer_list<std::span<const std::byte>> parts);

class Sealer {
 public:
  explicit Sealer(const Key& key = {}) : key_(key) {}
  std::vector<std::byte> seal(std::span<const std::byte> message);

 private:
  Key key_;
  std::uint64_t number_ = 0;
};

class Opener {
 public:
  /// Until a first frame has proved the sender, none may be larger than `first_limit`.
  explicit Opener(const Key& key = {}, std::size_t first_limit = kMaxMessageBytes)
      : key_(key), first_limit_(first_limit) {}

  void feed(std::span<const std::byte> bytes);
  /// The next whole message, if there is one. Throws `Error` on a forged or oversized frame.
  std::optional<std::vector<std::byte>> next();

 private:
  Key key_;
  std::size_t first_limit_;
  std::uint64_t number_ = 0;
  std::vector<std::byte> buffer_;
};

}  // namespace sbx::launch
