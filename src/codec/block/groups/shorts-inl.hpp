// Vectors of 16-bit integers. A group is 16 rows of them, whatever the target's width.
#if defined(SBX_SHORTS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_SHORTS_INL
#undef SBX_SHORTS_INL
#else
#define SBX_SHORTS_INL
#endif

#include "codec/block/groups/group.hpp"
#include "codec/block/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

inline constexpr hn::CappedTag<std::int16_t, kRow> kS;
inline constexpr hn::CappedTag<std::uint16_t, kRow> kUnsigned;
inline constexpr std::ptrdiff_t kShorts = hn::MaxLanes(kS);
using Shorts = decltype(hn::Zero(kS));

HWY_INLINE Shorts shorts(int value) { return hn::Set(kS, static_cast<std::int16_t>(value)); }
HWY_INLINE Shorts get(const std::int16_t* from) { return hn::Load(kS, from); }
HWY_INLINE void put(Shorts values, std::int16_t* to) { hn::Store(values, kS, to); }

/// `a b / 2^15`, rounded. Targets differ only if both are -2^15.
HWY_INLINE Shorts scaled(Shorts a, Shorts b) { return hn::MulFixedPoint15(a, b); }

/// With zeros shifted in.
HWY_INLINE Shorts shifted_down(Shorts values, int bits) {
  return hn::BitCast(kS, hn::ShiftRightSame(hn::BitCast(kUnsigned, values), bits));
}

template <class V>
HWY_INLINE auto folded_max(V values) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(hn::DFromV<V>()) > 1) {
    const hn::Half<hn::DFromV<V>> half;
    return folded_max(hn::Max(hn::LowerHalf(half, values), hn::UpperHalf(half, values)));
  } else
#endif
  {
    return hn::GetLane(values);
  }
}

/// Exact, modulo 2^32.
class ProductSum {
 public:
  HWY_INLINE ProductSum() : some_(hn::Zero(kI)), others_(hn::Zero(kI)) {}

  HWY_INLINE void add(Shorts a, Shorts b) {
    some_ = hn::ReorderWidenMulAccumulate(kI, a, b, some_, others_);
  }
  [[nodiscard]] HWY_INLINE std::uint32_t total() const {
    return folded_sum(hn::BitCast(kU, some_ + others_));
  }

 private:
  Ints some_;
  Ints others_;
};

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
