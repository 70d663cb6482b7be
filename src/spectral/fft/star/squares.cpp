#include "spectral/fft/star/squares.hpp"

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/fft/star/squares.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

/// In double, since the square of a float may be out of a float's range. Even and odd strips have
/// sums of their own, so that none waits for the one before.
template <class R>
void sum_squares(const star::Plane<R>& plane, std::array<std::int64_t, 2> extent, double* by_lane) {
  constexpr int kParts = kBundleLines<R> / kN<double>;
  const Tag<double> wide;
  Vector<double> sums[2][kParts];
  for (int i = 0; i < 2 * kParts; ++i) sums[i % 2][i / 2] = hn::Zero(wide);
  const auto add = [&](const R* strip, Vector<double>(&to)[kParts]) HWY_ATTR {
#pragma GCC unroll 16
    for (int part = 0; part < kParts; ++part) {
      const auto values = hn::Load(hn::Rebind<R, Tag<double>>{}, strip + part * kN<double>);
      if constexpr (std::is_same_v<R, double>) {
        to[part] = hn::MulAdd(values, values, to[part]);
      } else {
        to[part] = hn::MulAdd(hn::PromoteTo(wide, values), hn::PromoteTo(wide, values), to[part]);
      }
    }
  };
  for (std::int64_t x = 0; x < extent[0]; ++x) {
    const R* strip = plane.from(0, x).data;
    for (auto pairs = extent[1] / 2; pairs > 0; --pairs, strip += 2 * kBundleLines<R>) {
      add(strip, sums[0]);
      add(strip + kBundleLines<R>, sums[1]);
    }
    if (extent[1] % 2 != 0) add(strip, sums[0]);
  }
  for (int part = 0; part < kParts; ++part)
    hn::StoreU(hn::Add(sums[0][part], sums[1][part]), wide, by_lane + part * kN<double>);
}

SBX_INSTANTIATE_BOTH(sum_squares);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {
namespace {

using codec::for_type;

SBX_EXPORT_BOTH(sum_squares);

}  // namespace

template <class R>
std::array<double, kBundleLines<R>> star::squares_by_lane(const Plane<R>& plane,
                                                          std::array<std::int64_t, 2> extent) {
  std::array<double, kBundleLines<R>> by_lane{};
  SBX_DISPATCH_FOR(R, sum_squares)(plane, extent, by_lane.data());
  return by_lane;
}

template std::array<double, kBundleLines<float>> star::squares_by_lane(const Plane<float>&,
                                                                       std::array<std::int64_t, 2>);
template std::array<double, kBundleLines<double>> star::squares_by_lane(
    const Plane<double>&, std::array<std::int64_t, 2>);

}  // namespace sbx::spectral
#endif
