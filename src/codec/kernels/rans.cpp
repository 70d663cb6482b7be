#include "codec/kernels/rans.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "codec/kernels/rans_tables.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/kernels/rans.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/simd-inl.hpp"

// A state stays in [2^15, 2^31) and moves 16 bits at a time. Lanes that move in the same round
// put their words in lane order, so the stream does not depend on the vector width.
HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {
namespace {

using Mask = decltype(hn::FirstN(kI, 0));

constexpr int kMostBitsAtOnce = 15;
constexpr int kEscape = kEscapeSymbol - kSymbolOfZero;
constexpr int kVectors = kRansLanes / kN;

HWY_INLINE Ints load(const void* from) {
  return hn::LoadU(kI, static_cast<const std::int32_t*>(from));
}
HWY_INLINE void store(Ints v, void* to) { hn::StoreU(v, kI, static_cast<std::int32_t*>(to)); }
HWY_INLINE Ints low_bits_of(Ints v, int bits) { return hn::And(v, hn::Set(kI, (1 << bits) - 1)); }

HWY_INLINE Ints look_up(const std::uint32_t* table, Ints index) {
  return hn::BitCast(kI, hn::GatherIndex(kU, table, index));
}

// Where four registers hold the table, shuffles beat a gather.
HWY_INLINE Ints look_up_symbol(const RansTable& table, Ints symbol) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  const auto lane = hn::IndicesFromVec(kI, low_bits_of(symbol, 4));
  const auto quarter = [&](int q) HWY_ATTR {
    return hn::TableLookupLanes(load(&table.by_symbol[q * kN]), lane);
  };
  const auto odd = hn::TestBit(symbol, hn::Set(kI, 16));
  return hn::IfThenElse(hn::TestBit(symbol, hn::Set(kI, 32)),
                        hn::IfThenElse(odd, quarter(3), quarter(2)),
                        hn::IfThenElse(odd, quarter(1), quarter(0)));
#else
  return look_up(table.by_symbol.data(), symbol);
#endif
}

HWY_INLINE std::uint32_t bits_of(Mask mask) {
  std::array<std::uint16_t, 4> bits{};
  hn::StoreMaskBits(kI, mask, reinterpret_cast<std::uint8_t*>(bits.data()));
  return bits[0];
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

// Moves the lanes of `mask` to the front.
HWY_INLINE Ints gather_front(Ints v, Mask mask) { return hn::Compress(v, mask); }

// Gives the last lanes of `v` to the lanes of `mask`: each takes the one that lies as far from the
// end as there are takers from it on.
HWY_INLINE Ints spread_back(Ints v, Mask mask) {
  const auto takers = hn::PopulationCount(hn::Set(kU, bits_of(mask)) >> hn::Iota(kU, 0));
  const auto index = hn::And(hn::Neg(hn::BitCast(kI, takers)), hn::Set(kI, kN - 1));
  return hn::TableLookupLanes(v, hn::IndicesFromVec(kI, index));
}

#elif HWY_TARGET == HWY_SCALAR

HWY_INLINE Ints gather_front(Ints v, Mask /*mask*/) { return v; }
HWY_INLINE Ints spread_back(Ints v, Mask /*mask*/) { return v; }

#else

// The same from tables. Highway's own `Compress` copies its table to the stack on every call.
static_assert(kN <= 8);
struct Shuffles {
  std::array<std::array<std::int32_t, kN>, 1 << kN> to_front{};
  std::array<std::array<std::int32_t, kN>, 1 << kN> from_back{};
};

alignas(64) constexpr Shuffles kShuffles = [] {
  Shuffles shuffles;
  for (unsigned bits = 0; bits < 1U << kN; ++bits) {
    for (int lane = 0, taken = 0; lane < kN; ++lane) {
      if ((bits >> lane & 1) == 0) continue;
      shuffles.to_front[bits][taken++] = lane;
      shuffles.from_back[bits][lane] = kN - std::popcount(bits >> lane);
    }
  }
  return shuffles;
}();

HWY_INLINE Ints gather_front(Ints v, Mask mask) {
  return hn::TableLookupLanes(v, hn::SetTableIndices(kI, kShuffles.to_front[bits_of(mask)].data()));
}

HWY_INLINE Ints spread_back(Ints v, Mask mask) {
  return hn::TableLookupLanes(v,
                              hn::SetTableIndices(kI, kShuffles.from_back[bits_of(mask)].data()));
}

#endif

// Makes room in the states that have reached `limit`.
HWY_INLINE Ints spill(Ints x, Ints limit, std::uint16_t*& end) {
  const auto full = hn::Not(hn::Lt(x, limit));
  hn::StoreU(hn::TruncateTo(kHalf, hn::BitCast(kU, gather_front(x, full))), kHalf, end);
  end += hn::CountTrue(kI, full);
  return hn::IfThenElse(full, hn::ShiftRight<16>(x), x);
}

HWY_INLINE Ints refill(Ints x, const std::uint16_t*& end) {
  const auto low = hn::Lt(x, hn::Set(kI, 1 << 15));
  const auto words = spread_back(hn::PromoteTo(kI, hn::LoadU(kHalf, end - kN)), low);
  end -= hn::CountTrue(kI, low);
  return hn::IfThenElse(low, hn::Or(hn::ShiftLeft<16>(x), words), x);
}

HWY_INLINE Ints put_symbol(Ints x, Ints entry, std::uint16_t*& end) {
  const auto frequency = low_bits_of(entry, 16);
  const auto reciprocal = hn::Set(kF, 1.0F) / hn::ConvertTo(kF, frequency);
  x = spill(x, hn::ShiftLeft<31 - kProbabilityBits>(frequency), end);
  // The quotient is below 2^21, so the nearest integer to its float estimate is at most one over.
  auto quotient = hn::NearestInt(hn::ConvertTo(kF, x) * reciprocal);
  auto remainder = x - quotient * frequency;
  const auto over = hn::BroadcastSignBit(remainder);
  quotient += over;
  remainder += hn::And(over, frequency);
  return hn::ShiftLeft<kProbabilityBits>(quotient) + remainder + hn::ShiftRight<16>(entry);
}

// Runs `x = step(x, i)` on the state of each vector of a group, in coding or in decoding order.
template <bool kForward, class Step>
HWY_INLINE void each_vector(RansStates& states, int count, const Step& step) {
  Ints x[kVectors];
  for (int v = 0; v < kVectors; ++v) x[v] = load(&states[v * kN]);
  for (int done = 0; done < count; done += kRansLanes) {
    for (int n = 0; n < kVectors; ++n) {
      const int v = kForward ? n : kVectors - 1 - n;
      x[v] = step(x[v], (kForward ? done : count - kRansLanes - done) + v * kN);
    }
  }
  for (int v = 0; v < kVectors; ++v) store(x[v], &states[v * kN]);
}

HWY_INLINE bool fill_escapes(std::int32_t* values, int count, std::vector<std::int32_t>& escapes) {
  for (std::ptrdiff_t start = count - kN; start >= 0; start -= kN) {
    auto lanes = bits_of(hn::Eq(load(values + start), hn::Set(kI, kEscape)));
    for (; lanes != 0; lanes -= std::bit_floor(lanes)) {
      if (escapes.empty()) return false;
      values[start + std::bit_width(lanes) - 1] = escapes.back();
      escapes.pop_back();
    }
  }
  return true;
}

}  // namespace

float mean_magnitude(const std::int32_t* values, int count) {
  auto sum = hn::Zero(kF);
  for (int i = 0; i < count; i += kN) sum += hn::ConvertTo(kF, hn::Abs(load(values + i)));
  return sum_of(sum) / static_cast<float>(count);
}

std::uint16_t* encode_group(const std::int32_t* values, int count, RansModel model,
                            RansStates& states, std::uint16_t* end,
                            std::vector<std::int32_t>& escapes) {
  const auto half = hn::Set(kI, (1 << model.low_bits) / 2);
  for (int done = 0; done < model.low_bits; done += kMostBitsAtOnce) {
    const int bits = std::min(model.low_bits - done, kMostBitsAtOnce);
    each_vector<true>(states, count, [&](Ints x, std::ptrdiff_t i) HWY_ATTR {
      x = spill(x, hn::Set(kI, 1 << (31 - bits)), end);
      return hn::ShiftLeftSame(x, bits) +
             low_bits_of(hn::ShiftRightSame(load(values + i) + half, done), bits);
    });
  }
  const int reach = model.table.reach;
  auto largest = hn::Zero(kI);
  each_vector<true>(states, count, [&](Ints x, std::ptrdiff_t i) HWY_ATTR {
    const auto high = hn::ShiftRightSame(load(values + i) + half, model.low_bits);
    largest = hn::Max(largest, hn::Abs(high));
    const auto symbol =
        hn::IfThenElse(hn::Gt(hn::Abs(high), hn::Set(kI, reach)), hn::Set(kI, kEscapeSymbol),
                       high + hn::Set(kI, kSymbolOfZero));
    return put_symbol(x, look_up_symbol(model.table, symbol), end);
  });
  if (max_of(largest) <= reach) return end;
  for (std::ptrdiff_t i = 0; i < count; i += kN) {
    const auto high = hn::ShiftRightSame(load(values + i) + half, model.low_bits);
    auto lanes = bits_of(hn::Gt(hn::Abs(high), hn::Set(kI, reach)));
    for (; lanes != 0; lanes &= lanes - 1) {
      escapes.push_back((values[i + std::countr_zero(lanes)] + hn::GetLane(half)) >>
                        model.low_bits);
    }
  }
  return end;
}

// Returns null when the escapes run out.
const std::uint16_t* decode_group(std::int32_t* values, int count, RansModel model,
                                  RansStates& states, const std::uint16_t* end,
                                  std::vector<std::int32_t>& escapes) {
  auto largest = hn::Zero(kI);
  each_vector<false>(states, count, [&](Ints x, std::ptrdiff_t i) HWY_ATTR {
    const auto entry = look_up(model.table.by_slot.data(), low_bits_of(x, kProbabilityBits));
    const auto high = hn::ShiftRight<24>(entry) - hn::Set(kI, kSymbolOfZero);
    largest = hn::Max(largest, high);
    store(high, values + i);
    return refill(low_bits_of(entry, 12) * hn::ShiftRight<kProbabilityBits>(x) +
                      low_bits_of(hn::ShiftRight<12>(entry), 12),
                  end);
  });
  if (max_of(largest) == kEscape && !fill_escapes(values, count, escapes)) return nullptr;
  for (int left = model.low_bits; left > 0;) {
    const int bits = (left - 1) % kMostBitsAtOnce + 1;
    left -= bits;
    const auto half = hn::Set(kU, left == 0 ? 1U << (model.low_bits - 1) : 0);
    each_vector<false>(states, count, [&](Ints x, std::ptrdiff_t i) HWY_ATTR {
      const auto joined = hn::Or(hn::ShiftLeftSame(load(values + i), bits), low_bits_of(x, bits));
      store(hn::BitCast(kI, hn::BitCast(kU, joined) - half), values + i);
      return refill(hn::ShiftRightSame(x, bits), end);
    });
  }
  return end;
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(mean_magnitude);
HWY_EXPORT(encode_group);
HWY_EXPORT(decode_group);

namespace {

constexpr std::uint32_t kEmptyState = 1U << 15;

// A value moves at most three words, and a vector access may reach past the last of them.
constexpr std::size_t kMargin = 3 * kMostRansValues + kLanes;

}  // namespace

RansEncoder::RansEncoder() { states_.fill(kEmptyState); }

void RansEncoder::push(std::span<const std::int32_t> group) {
  const int count = static_cast<int>(group.size());
  const int scale = scale_of(HWY_DYNAMIC_DISPATCH(mean_magnitude)(group.data(), count));
  scales_.push_back(scale);
  if (scale == 0) return;
  if (words_.size() < word_count_ + kMargin) words_.resize(2 * word_count_ + 8 * kMargin);
  const auto* end = HWY_DYNAMIC_DISPATCH(encode_group)(group.data(), count, model_of(scale),
                                                       states_, &words_[word_count_], escapes_);
  word_count_ = end - words_.data();
}

void RansEncoder::finish(base::ByteWriter& out) const {
  out.put_varint(scales_.size());
  out.put_bytes(std::as_bytes(std::span(scales_)));
  if (words_.empty()) return;
  out.put_bytes(std::as_bytes(std::span(states_)));
  out.put_varint(word_count_);
  out.put_bytes(std::as_bytes(std::span(words_).first(word_count_)));
  out.put_varint(escapes_.size());
  for (const std::int64_t value : escapes_) out.put_varint(value < 0 ? -2 * value - 1 : 2 * value);
}

RansDecoder::RansDecoder(base::ByteReader& in) : in_(in), scales_(in.get_bytes(in.get_varint())) {
  states_.fill(kEmptyState);
  word_end_ = kMargin;
  if (std::ranges::all_of(scales_, [](std::byte scale) { return scale == std::byte{0}; })) return;

  for (auto& state : states_) {
    state = in.get<std::uint32_t>();
    if (state < kEmptyState || state >> 31 != 0) in.fail("a coder state is out of range");
  }
  const auto words = in.get_bytes(2 * std::min<std::uint64_t>(in.get_varint(), 1ULL << 60));
  word_end_ += words.size() / 2;
  words_.resize(word_end_ + kLanes);
  std::memcpy(&words_[kMargin], words.data(), words.size());
  for (auto left = in.get_varint(); left > 0; --left) {
    const auto folded = static_cast<std::uint32_t>(in.get_varint());
    escapes_.push_back(static_cast<std::int32_t>(folded % 2 == 0 ? folded / 2 : ~(folded / 2)));
  }
}

void RansDecoder::pop(std::span<std::int32_t> group) {
  if (scales_.empty()) in_.fail("it has too few groups");
  const int scale = std::to_integer<int>(scales_.back());
  scales_ = scales_.first(scales_.size() - 1);
  if (scale >= kScaleCount) in_.fail("a group's scale is out of range");
  if (scale == 0) {
    std::ranges::fill(group, 0);
    return;
  }
  const auto* end =
      HWY_DYNAMIC_DISPATCH(decode_group)(group.data(), static_cast<int>(group.size()),
                                         model_of(scale), states_, &words_[word_end_], escapes_);
  if (end == nullptr || end < &words_[kMargin]) in_.fail("its coded values end early");
  word_end_ = end - words_.data();
}

void RansDecoder::finish() const {
  const bool drained = std::ranges::all_of(states_, [](auto x) { return x == kEmptyState; });
  if (!drained || word_end_ != kMargin || !scales_.empty() || !escapes_.empty()) {
    in_.fail("its coded values do not end where they should");
  }
}

}  // namespace sbx::codec
#endif
