// The vector types of the kernels. Highway includes this once for each target.
#if defined(SBX_SIMD_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_SIMD_INL
#undef SBX_SIMD_INL
#else
#define SBX_SIMD_INL
#endif

#include <hwy/highway.h>

#include <cmath>
#include <cstddef>
#include <cstdint>

#include "codec/kernels/aligned.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<float, kLanes> kF;
inline constexpr hn::CappedTag<std::int32_t, kLanes> kI;
inline constexpr hn::CappedTag<std::uint32_t, kLanes> kU;
inline constexpr hn::Rebind<std::uint16_t, hn::CappedTag<float, kLanes>> kHalf;
using Floats = decltype(hn::Zero(kF));
using Ints = decltype(hn::Zero(kI));
using Words = decltype(hn::Zero(kU));

/// The lanes of this target's vectors. It divides `kLanes`.
inline constexpr std::ptrdiff_t kN = hn::MaxLanes(kF);

template <class V>
HWY_INLINE auto sum_of(V v) {
  return hn::GetLane(hn::SumOfLanes(hn::DFromV<V>(), v));
}

template <class V>
HWY_INLINE auto max_of(V v) {
  return hn::GetLane(hn::MaxOfLanes(hn::DFromV<V>(), v));
}

template <class V>
HWY_INLINE auto min_of(V v) {
  return hn::GetLane(hn::MinOfLanes(hn::DFromV<V>(), v));
}

template <class V>
HWY_NOINLINE V fused_lane_by_lane(V a, V b, V c) {
  constexpr hn::DFromV<V> kD;
  hn::TFromV<V> lanes[3][hn::MaxLanes(kD)];
  hn::StoreU(a, kD, lanes[0]);
  hn::StoreU(b, kD, lanes[1]);
  hn::StoreU(c, kD, lanes[2]);
  for (std::size_t i = 0; i < hn::MaxLanes(kD); ++i) {
    lanes[2][i] = std::fma(lanes[0][i], lanes[1][i], lanes[2][i]);
  }
  return hn::LoadU(kD, lanes[2]);
}

/// `c + kSign a b`, rounded once on every target, so that any CPU gives the same bits.
template <int kSign = 1, class V>
HWY_INLINE V fused(V a, V b, V c) {
#if HWY_NATIVE_FMA && HWY_TARGET != HWY_SCALAR && HWY_TARGET != HWY_EMU128
  return kSign > 0 ? hn::MulAdd(a, b, c) : hn::NegMulAdd(a, b, c);
#else
  return fused_lane_by_lane(kSign > 0 ? a : hn::Neg(a), b, c);
#endif
}

/// Two sums take turns, so that an addition need not wait for the one before.
class SquareSum {
 public:
  HWY_INLINE SquareSum() : next_(hn::Zero(kF)), last_(hn::Zero(kF)) {}

  HWY_INLINE void add(Floats values) {
    const auto sum = hn::MulAdd(values, values, next_);
    next_ = last_;
    last_ = sum;
  }
  [[nodiscard]] HWY_INLINE float total() const { return sum_of(next_ + last_); }

 private:
  Floats next_;
  Floats last_;
};

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
