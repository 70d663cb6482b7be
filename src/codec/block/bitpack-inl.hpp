// Packs a run of integers at a fixed width. Value `i` lies in lane `i % 16`; each lane fills
// 32-bit words from the low end.
#if defined(SBX_BITPACK_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_BITPACK_INL
#undef SBX_BITPACK_INL
#else
#define SBX_BITPACK_INL
#endif

#include <array>
#include <utility>

#include "codec/block/run.hpp"
#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

inline constexpr int kRunRows = kGroupSize / kLanes;

template <int kBits, class Source>
void pack_fixed(Source source, std::byte* out) {
  auto* words = reinterpret_cast<std::uint32_t*>(out);
  for (std::ptrdiff_t lane = 0; kBits > 0 && lane < kLanes; lane += kN) {
    auto word = hn::Zero(kU);
#pragma GCC unroll 32
    for (int row = 0; row < kRunRows; ++row) {
      const int used = row * kBits % 32;
      const Words value = source(row * kLanes + lane);
      word = used == 0 ? value : hn::Or(word, hn::ShiftLeftSame(value, used));
      if (used + kBits >= 32) hn::StoreU(word, kU, words + row * kBits / 32 * kLanes + lane);
      if (used + kBits > 32) word = hn::ShiftRightSame(value, 32 - used);
    }
  }
}

template <int kBits>
HWY_INLINE Words packed_word(const std::byte* in, int index, std::ptrdiff_t lane) {
  if (kBits == 0) return hn::Zero(kU);
  return hn::LoadU(kU, reinterpret_cast<const std::uint32_t*>(in) + index * kLanes + lane);
}

template <int kBits, class Sink>
void unpack_fixed(const std::byte* in, Sink sink) {
  const auto mask = hn::Set(kU, static_cast<std::uint32_t>((1ULL << kBits) - 1));
  for (std::ptrdiff_t lane = 0; lane < kLanes; lane += kN) {
#pragma GCC unroll 32
    for (int row = 0; row < kRunRows; ++row) {
      const int index = row * kBits / 32;
      const int used = row * kBits % 32;
      auto value = hn::ShiftRightSame(packed_word<kBits>(in, index, lane), used);
      if (used + kBits > 32) {
        value =
            hn::Or(value, hn::ShiftLeftSame(packed_word<kBits>(in, index + 1, lane), 32 - used));
      }
      sink(row * kLanes + lane, hn::And(value, mask));
    }
  }
}

template <class Source, int... kAllBits>
HWY_INLINE void pack_any(int width, const Source& source, std::byte* out,
                         std::integer_sequence<int, kAllBits...> /*widths*/) {
  static constexpr std::array kByWidth{&pack_fixed<kAllBits, Source>...};
  kByWidth[width](source, out);
}

template <class Sink, int... kAllBits>
HWY_INLINE void unpack_any(int width, const std::byte* in, const Sink& sink,
                           std::integer_sequence<int, kAllBits...> /*widths*/) {
  static constexpr std::array kByWidth{&unpack_fixed<kAllBits, Sink>...};
  kByWidth[width](in, sink);
}

/// Writes `packed_bytes(width)`. `source(i)` gives the vector at `i`, each lane below `2^width`.
template <int kMaxWidth, class Source>
HWY_INLINE void pack(int width, const Source& source, std::byte* out) {
  pack_any(width, source, out, std::make_integer_sequence<int, kMaxWidth + 1>());
}

/// Calls `sink(i, vector)` for each vector of the run.
template <int kMaxWidth, class Sink>
HWY_INLINE void unpack(int width, const std::byte* in, const Sink& sink) {
  unpack_any(width, in, sink, std::make_integer_sequence<int, kMaxWidth + 1>());
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
