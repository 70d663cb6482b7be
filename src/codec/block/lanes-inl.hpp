// Vectors of `float` or `double`, with sums that come out the same on every target.
#if defined(SBX_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_LANES_INL
#undef SBX_LANES_INL
#else
#define SBX_LANES_INL
#endif

#include <algorithm>
#include <array>

#include "codec/kernels/simd-inl.hpp"

// Arrays of vectors stay in registers only if the loops over them are unrolled.
#define SBX_UNROLL _Pragma("GCC unroll 32")

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

template <class W>
using Tag = hn::CappedTag<W, kLanes>;
template <class W>
using Vector = decltype(hn::Zero(Tag<W>()));
template <class W>
inline constexpr std::ptrdiff_t kWidth = hn::MaxLanes(Tag<W>());

template <class W>
HWY_INLINE Vector<W> all(W value) {
  return hn::Set(Tag<W>(), value);
}

template <class W>
HWY_INLINE Vector<W> load(const W* from) {
  return hn::LoadU(Tag<W>(), from);
}

template <class W>
HWY_INLINE void store(Vector<W> values, W* to) {
  hn::StoreU(values, Tag<W>(), to);
}

/// Between `float` and `double`, for vectors with the lanes of `d`.
template <class D, class V>
HWY_INLINE auto converted(D d, V values) {
  if constexpr (sizeof(hn::TFromD<D>) == sizeof(hn::TFromV<V>)) {
    return values;
  } else if constexpr (sizeof(hn::TFromD<D>) > sizeof(hn::TFromV<V>)) {
    return hn::PromoteTo(d, values);
  } else {
    return hn::DemoteTo(d, values);
  }
}

/// From `std::int32_t`.
template <class D, class V>
HWY_INLINE auto to_reals(D d, V ints) {
  if constexpr (sizeof(hn::TFromD<D>) == sizeof(std::int32_t)) {
    return hn::ConvertTo(d, ints);
  } else {
    return hn::PromoteTo(d, ints);
  }
}

// The nearest whole number, or the even one of two. Highway's fallback is wrong just under 1/2.
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128

template <class V>
HWY_INLINE V nearest(V values) {
  hn::TFromV<V> lanes[hn::MaxLanes(hn::DFromV<V>())];
  hn::StoreU(values, hn::DFromV<V>(), lanes);
  for (auto& lane : lanes) lane = std::nearbyint(lane);
  return hn::LoadU(hn::DFromV<V>(), lanes);
}

HWY_INLINE Ints to_ints(Floats values) { return hn::ConvertTo(kI, nearest(values)); }

#else

template <class V>
HWY_INLINE V nearest(V values) {
  return hn::Round(values);
}

/// They must be in range. Highway's own also saturates, in three more instructions.
HWY_INLINE Ints to_ints(Floats values) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return Ints{_mm512_cvtps_epi32(values.raw)};
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  return Ints{_mm256_cvtps_epi32(values.raw)};
#else
  return hn::NearestInt(values);
#endif
}

#endif

/// Adds the upper half of the lanes to the lower, until one is left.
template <class V>
HWY_INLINE auto folded_sum(V values) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(hn::DFromV<V>()) > 1) {
    const hn::Half<hn::DFromV<V>> half;
    return folded_sum(hn::LowerHalf(half, values) + hn::UpperHalf(half, values));
  } else
#endif
  {
    return hn::GetLane(values);
  }
}

/// Keeps `kLanes` partial sums whatever the target's width, so that all targets round alike.
/// It must be given whole rows of `kLanes` values.
template <class D = Tag<float>, int kRows = 2>
class Sum {
 public:
  using V = decltype(hn::Zero(D()));

  HWY_INLINE Sum() { SBX_UNROLL for (auto& part : parts_) part = hn::Zero(D()); }

  HWY_INLINE void add(V values) { rotate(parts_[0] + values); }
  HWY_INLINE void add_product(V a, V b) { rotate(fused(a, b, parts_[0])); }

  [[nodiscard]] HWY_INLINE auto total() {
    SBX_UNROLL for (int half = kParts / 2; half > 0; half /= 2) {
      SBX_UNROLL for (int i = 0; i < half; ++i) parts_[i] = parts_[i] + parts_[i + half];
    }
    return folded_sum(parts_[0]);
  }

 private:
  // Rows take turns, so that an addition need not wait for the one before.
  static constexpr int kParts = kRows * kLanes / hn::MaxLanes(D());

  HWY_INLINE void rotate(V newest) {
    SBX_UNROLL for (int i = 1; i < kParts; ++i) parts_[i - 1] = parts_[i];
    parts_[kParts - 1] = newest;
  }

  V parts_[kParts];
};

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
