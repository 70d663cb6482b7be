// A stretch of signed whole numbers, in any number of bits each.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sbx::run::packed {

/// The 32 numbers of a column take one word for each of their bits. So all of a row shift alike.
inline constexpr std::size_t kColumns = 64;
inline constexpr std::size_t kCount = 32 * kColumns;
inline constexpr int kMostBits = 31;

struct alignas(64) Numbers : std::array<std::int32_t, kCount> {};

/// `words` has `kColumns` for each bit, and the numbers must fit. With none they are zeros.
void pack(const Numbers& numbers, std::span<std::uint32_t> words);
void unpack(std::span<const std::uint32_t> words, Numbers& numbers);

/// Unpacks, and adds `round(factor value + dither)` to each. Returns the bits that the sums need,
/// which are over `kMostBits` if one has overflowed or is NaN.
int unpack_and_add(std::span<const std::uint32_t> words, const float* values, float factor,
                   float dither, Numbers& sums);

}  // namespace sbx::run::packed
