#include "verify/energy/packed_numbers.hpp"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/energy/packed_numbers.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace sbx::run::packed::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

/// The hardware does not fetch ahead across pages.
constexpr std::size_t kAhead = 1024;
constexpr hn::CappedTag<std::uint32_t, 16> kWords;
constexpr hn::RebindToSigned<decltype(kWords)> kSigned;
constexpr hn::RebindToFloat<decltype(kWords)> kReals;

/// Calls `visit(i, numbers)` for each vector of them.
template <class Visit>
HWY_INLINE void for_each_vector(std::span<const std::uint32_t> words, const Visit& visit) {
  const auto bits = static_cast<int>(words.size() / kColumns);
  for (std::size_t i = 0; bits == 0 && i < kCount; i += hn::Lanes(kWords))
    visit(i, hn::Zero(kSigned));
  for (int row = 0; bits > 0 && row < 32; ++row) {
    const int shift = row * bits % 32;
    const std::uint32_t* low = &words[row * bits / 32 * kColumns];
    const bool is_split = shift + bits > 32;
    for (std::size_t column = 0; column < kColumns; column += hn::Lanes(kWords)) {
      __builtin_prefetch(low + column + kAhead);
      auto word = hn::ShiftRightSame(hn::LoadU(kWords, low + column), shift);
      if (is_split)
        word = word | hn::ShiftLeftSame(hn::LoadU(kWords, low + kColumns + column), 32 - shift);
      const auto on_top = hn::BitCast(kSigned, hn::ShiftLeftSame(word, 32 - bits));
      visit(row * kColumns + column, hn::ShiftRightSame(on_top, 32 - bits));
    }
  }
}

void pack_rows(const Numbers& numbers, std::span<std::uint32_t> words) {
  const auto bits = static_cast<int>(words.size() / kColumns);
  const auto mask = hn::Set(kWords, (1U << bits) - 1);
  for (std::size_t column = 0; bits > 0 && column < kColumns; column += hn::Lanes(kWords)) {
    std::uint32_t* next = &words[column];
    auto word = hn::Zero(kWords);
    for (int row = 0, shift = 0; row < 32; ++row) {
      const auto number =
          hn::BitCast(kWords, hn::Load(kSigned, &numbers[row * kColumns + column])) & mask;
      word = word | hn::ShiftLeftSame(number, shift);
      shift += bits;
      if (shift < 32) continue;
      hn::StoreU(word, kWords, next);
      next += row < 31 ? kColumns : 0;
      shift -= 32;
      word = hn::ShiftRightSame(number, bits - shift);
    }
  }
}

void unpack_rows(std::span<const std::uint32_t> words, Numbers& numbers) {
  for_each_vector(words,
                  [&](std::size_t i, auto own) HWY_ATTR { hn::Store(own, kSigned, &numbers[i]); });
}

int add_rows(std::span<const std::uint32_t> words, const float* values, float factor, float dither,
             Numbers& sums) {
  const auto most = hn::Set(kSigned, std::bit_cast<std::int32_t>(0x1p30F));
  auto changes = hn::Zero(kSigned);  // Its highest bit is where a sum's sign begins.
  auto highest = hn::Zero(kSigned);
  for_each_vector(words, [&](std::size_t i, auto old) HWY_ATTR {
    __builtin_prefetch(values + i + kAhead);
    const auto value = hn::LoadU(kReals, values + i) * hn::Set(kReals, factor);
    const auto whole = hn::NearestInt(value);
    // A float has too few digits for the dither, so that meets only the value's fraction.
    const auto sum = old + whole +
                     hn::NearestInt(value - hn::ConvertTo(kReals, whole) + hn::Set(kReals, dither));
    hn::Store(sum, kSigned, &sums[i]);
    changes = changes | (sum ^ (sum + sum));
    highest = hn::Max(highest, hn::BitCast(kSigned, hn::Abs(value)));
  });
  if (!hn::AllTrue(kSigned, highest < most)) return kMostBits + 1;
  return std::bit_width(hn::GetLane(hn::MaxOfLanes(kWords, hn::BitCast(kWords, changes))));
}

}  // namespace sbx::run::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::run::packed {

HWY_EXPORT(pack_rows);
HWY_EXPORT(unpack_rows);
HWY_EXPORT(add_rows);

void pack(const Numbers& numbers, std::span<std::uint32_t> words) {
  HWY_DYNAMIC_DISPATCH(pack_rows)(numbers, words);
}

void unpack(std::span<const std::uint32_t> words, Numbers& numbers) {
  HWY_DYNAMIC_DISPATCH(unpack_rows)(words, numbers);
}

int unpack_and_add(std::span<const std::uint32_t> words, const float* values, float factor,
                   float dither, Numbers& sums) {
  return HWY_DYNAMIC_DISPATCH(add_rows)(words, values, factor, dither, sums);
}

}  // namespace sbx::run::packed
#endif
