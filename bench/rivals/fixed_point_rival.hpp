#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <vector>

#include "bench/rivals/rival.hpp"

namespace sbx::bench {

/// Block fixed-point, as the fast compressed collectives do it: round, take differences along the
/// rows, and store each group of 32 in as many bits as its largest needs. A group skips the
/// differences where they do not help, and a group of zeros takes one byte. The loops vectorise.
template <class T>
class FixedPointRival final : public Rival<T> {
 public:
  explicit FixedPointRival(double scale) : scale_(scale) {}

  void encode(View<const T> block, double noise_rms, std::vector<std::byte>& payload) override {
    const auto spacing = static_cast<T>(std::sqrt(12.0) * scale_ * noise_rms);
    const T gain = 1 / spacing;
    for_each_row(block, [gain](const T* row, std::int32_t* points, std::int64_t count) {
      for (std::int64_t k = 0; k < count; ++k) {
        points[k] = static_cast<std::int32_t>(std::nearbyint(row[k] * gain));
      }
    });
    bytes_.resize(sizeof spacing + group_count(block.extent) * (1 + sizeof(Group)));
    std::memcpy(bytes_.data(), &spacing, sizeof spacing);
    std::byte* end = bytes_.data() + sizeof spacing;
    for (std::size_t g = 0; g < group_count(block.extent); ++g) end = pack(group(g), end);
    payload.insert(payload.end(), bytes_.data(), end);
  }

  void decode(std::span<const std::byte> payload, View<T> block) override {
    T spacing = 0;
    std::memcpy(&spacing, payload.data(), sizeof spacing);
    points_.resize(1 + group_count(block.extent) * kGroup);
    const std::byte* next = payload.data() + sizeof spacing;
    for (std::size_t g = 0; g < group_count(block.extent); ++g) next = unpack(next, group(g));
    for_each_row(block, [spacing](T* row, const std::int32_t* points, std::int64_t count) {
      for (std::int64_t k = 0; k < count; ++k) row[k] = static_cast<T>(points[k]) * spacing;
    });
  }

 private:
  static constexpr int kGroup = 32;
  static constexpr unsigned kDifferences = 0x80;  // Beside the bit width, in a group's first byte.
  using Group = std::array<std::uint32_t, kGroup>;

  static std::size_t group_count(const Index3& extent) {
    return (volume(extent) + kGroup - 1) / kGroup;
  }
  static std::uint32_t zigzag(std::int32_t n) { return (n << 1) ^ (n >> 31); }

  /// A zero comes before the first group, so that every point has one before it.
  std::int32_t* group(std::size_t index) { return &points_[1 + index * kGroup]; }

  template <class Value, class Visit>
  void for_each_row(View<Value> block, Visit visit) {
    points_.resize(1 + group_count(block.extent) * kGroup);
    std::int32_t* points = group(0);
    for (std::int64_t i = 0; i < block.extent[0]; ++i) {
      for (std::int64_t j = 0; j < block.extent[1]; ++j, points += block.extent[2]) {
        visit(block.row(i, j), points, block.extent[2]);
      }
    }
    std::fill(points, points_.data() + points_.size(), 0);
  }

  /// Bit `i` of word `k` of the result is bit `k` of word `i` of the first `count` words.
  static Group transpose(const std::byte* words, unsigned count) {
    Group result{};
#pragma GCC unroll 1
    for (unsigned i = 0; i < count; ++i) {
      std::uint32_t word = 0;
      std::memcpy(&word, words + i * sizeof word, sizeof word);
      for (unsigned k = 0; k < kGroup; ++k) result[k] |= (word >> k & 1) << i;
    }
    return result;
  }

  static std::byte* pack(const std::int32_t* points, std::byte* out) {
    Group plain;
    Group differences;
    std::uint32_t plain_bits = 0;
    std::uint32_t difference_bits = 0;
    for (int k = 0; k < kGroup; ++k) {
      plain_bits |= plain[k] = zigzag(points[k]);
      difference_bits |= differences[k] = zigzag(points[k] - points[k - 1]);
    }
    const bool differ = difference_bits < plain_bits;
    const Group& codes = differ ? differences : plain;
    const unsigned width = std::bit_width(differ ? difference_bits : plain_bits);
    *out++ = static_cast<std::byte>(width | (differ ? kDifferences : 0));
    const Group planes = transpose(std::as_bytes(std::span(codes)).data(), kGroup);
    std::memcpy(out, planes.data(), sizeof planes);
    return out + width * sizeof(std::uint32_t);
  }

  static const std::byte* unpack(const std::byte* in, std::int32_t* points) {
    const auto first = static_cast<unsigned>(*in++);
    const unsigned width = first % kDifferences;
    const Group codes = transpose(in, width);
    for (int k = 0; k < kGroup; ++k) points[k] = (codes[k] >> 1) ^ -(codes[k] & 1);
    if (first & kDifferences) std::partial_sum(points - 1, points + kGroup, points - 1);
    return in + width * sizeof(std::uint32_t);
  }

  double scale_;
  std::vector<std::int32_t> points_;
  std::vector<std::byte> bytes_;
};

}  // namespace sbx::bench
