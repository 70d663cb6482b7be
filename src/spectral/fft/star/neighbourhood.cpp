#include "spectral/fft/star/neighbourhood.hpp"

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/fft/star/neighbourhood.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

template <class R>
void gather_modes(const star::Neighbourhood& block, const Twins<R>& line, Point<R>* inputs) {
  constexpr auto kSides = star::Neighbourhood::kSides;
  const Tag<R> tag;
  // Copies, which no store can alias.
  const auto around = block;
  const auto modes = line.from(0);
  const Twins<R> out = twins(inputs);
  const auto at = [](const Twins<R>& lines, std::int64_t i, std::int64_t lane) {
    return lines.from(i).first + lane / kBundleLines<R> * lines.twin + lane % kBundleLines<R>;
  };
  const auto copy_side = [&](const Range& part, std::int64_t side) HWY_ATTR {
    for (std::int64_t m = 0; m < part.size; ++m) {
#pragma GCC unroll 4
      for (std::int64_t lane = 0; lane < 2 * kBundleLines<R>; lane += kN<R>)
        hn::Store(hn::Load(tag, at(modes, part.start + m, lane)), tag,
                  at(out, kSides * m + side, lane));
    }
  };

  copy_side(around.own, 0);
  if (!around.folded) {
    copy_side(around.after, 1);
    copy_side(around.before, 2);
    return;
  }
  for (std::int64_t m = 0; m < around.after.size; ++m) {
#pragma GCC unroll 4
    for (std::int64_t lane = 0; lane < 2 * kBundleLines<R>; lane += kN<R>) {
      const auto after = hn::Load(tag, at(modes, around.after.start + m, lane));
      const auto before = hn::Load(tag, at(modes, around.before.start + m, lane));
      hn::Store(hn::Add(after, before), tag, at(out, kSides * m + 1, lane));
      hn::Store(hn::Sub(after, before), tag, at(out, kSides * m + 2, lane));
    }
  }
}

template <class R>
void gather_moments(std::span<const std::int64_t> places, const Point<R>* moments,
                    Point<R>* inputs) {
  const Tag<R> tag;
  for (const auto place : places) {
    const R* from = twins(moments + place).first;
    R* to = twins(inputs++).first;
#pragma GCC unroll 4
    for (std::int64_t lane = 0; lane < 2 * kBundleLines<R>; lane += kN<R>)
      hn::Store(hn::Load(tag, from + lane), tag, to + lane);
  }
}

SBX_INSTANTIATE_BOTH(gather_modes);
SBX_INSTANTIATE_BOTH(gather_moments);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {
namespace {

using codec::for_type;

SBX_EXPORT_BOTH(gather_modes);
SBX_EXPORT_BOTH(gather_moments);

}  // namespace

namespace star {

template <class R>
void gather(const Neighbourhood& around, const Twins<R>& modes, Point<R>* inputs) {
  SBX_DISPATCH_FOR(R, gather_modes)(around, modes, inputs);
}

template <class R>
void gather(std::span<const std::int64_t> places, const Point<R>* moments, Point<R>* inputs) {
  SBX_DISPATCH_FOR(R, gather_moments)(places, moments, inputs);
}

template void gather(const Neighbourhood&, const Twins<float>&, Point<float>*);
template void gather(const Neighbourhood&, const Twins<double>&, Point<double>*);
template void gather(std::span<const std::int64_t>, const Point<float>*, Point<float>*);
template void gather(std::span<const std::int64_t>, const Point<double>*, Point<double>*);

}  // namespace star
}  // namespace sbx::spectral
#endif
