#if defined(SBX_DITHER_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_DITHER_INL
#undef SBX_DITHER_INL
#else
#define SBX_DITHER_INL
#endif

#include "codec/block/dither.hpp"
#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

/// The dither of the values from `i` on in the run with this key, from -1/2 to 1/2.
template <class D>
HWY_INLINE auto dither(D d, std::uint64_t key, std::ptrdiff_t i) {
  const hn::Rebind<std::uint32_t, D> words;
  const auto hash = hn::LoadU(words, &kMultipliers[i]) * hn::Set(words, key >> 32) +
                    hn::Set(words, static_cast<std::uint32_t>(key));
  const auto centred = hn::BitCast(hn::RebindToSigned<decltype(words)>(), hash);
  if constexpr (sizeof(hn::TFromD<D>) == 4) {
    return hn::ConvertTo(d, centred) * hn::Set(d, 0x1p-32F);
  } else {
    return hn::PromoteTo(d, centred) * hn::Set(d, 0x1p-32);
  }
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
