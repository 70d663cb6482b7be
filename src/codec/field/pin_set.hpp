#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace sbx::codec {

/// The places in an array whose values a lossy stream keeps bit for bit.
class Pins {
 public:
  Pins() = default;
  /// None yet, of so many values.
  explicit Pins(std::int64_t values) : bits_((values + 7) / 8) {}
  explicit Pins(std::vector<std::byte> bytes) : bits_(std::move(bytes)) {}

  void add(std::int64_t place) { bits_[place / 8] |= std::byte{1} << (place % 8); }
  [[nodiscard]] bool has(std::int64_t place) const {
    return (bits_[place / 8] >> (place % 8) & std::byte{1}) != std::byte{};
  }
  [[nodiscard]] std::int64_t count() const {
    std::int64_t count = 0;
    for (const std::byte eight : bits_) count += std::popcount(static_cast<unsigned>(eight));
    return count;
  }
  /// Calls `work(place)`, in rising order.
  void for_each(const auto& work) const {
    for (std::int64_t i = 0; i < std::ssize(bits_); ++i) {
      for (auto rest = static_cast<unsigned>(bits_[i]); rest != 0; rest &= rest - 1)
        work(8 * i + std::countr_zero(rest));
    }
  }
  /// Whether they are those of an array of so many values.
  [[nodiscard]] bool fits(std::int64_t values) const {
    return std::ssize(bits_) == (values + 7) / 8 &&
           (values % 8 == 0 || (bits_.back() >> (values % 8)) == std::byte{});
  }
  [[nodiscard]] std::span<const std::byte> bytes() const { return bits_; }

 private:
  std::vector<std::byte> bits_;
};

}  // namespace sbx::codec
