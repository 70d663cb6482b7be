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
void gather_inputs(const star::Neighbourhood& block, const Twins<R>& line, const Point<R>* moments,
                   std::span<const std::int64_t> places, Point<R>* inputs) {
  constexpr auto kSides = star::Neighbourhood::kSides;
  const Tag<R> tag;
  // Copies, which no store can alias.
  const auto around = block;
  const auto modes = line;
  const Twins<R> out = twins(inputs);
  const auto at = [](const Twins<R>& lines, std::int64_t i, std::int64_t lane) {
    return lines.from(i).first + lane / kBundleLines<R> * lines.twin + lane % kBundleLines<R>;
  };
  const auto copy = [&](const Twins<R>& lines, std::int64_t from, std::int64_t to) HWY_ATTR {
#pragma GCC unroll 4
    for (std::int64_t lane = 0; lane < 2 * kBundleLines<R>; lane += kN<R>)
      hn::Store(hn::Load(tag, at(lines, from, lane)), tag, at(out, to, lane));
  };
  const auto copy_side = [&](const Range& part, std::int64_t side) HWY_ATTR {
    for (std::int64_t m = 0; m < part.size; ++m) copy(modes, part.start + m, kSides * m + side);
  };

  copy_side(around.own, 0);
  for (auto to = around.inputs(); const auto place : places) copy(twins(moments), place, to++);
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

SBX_INSTANTIATE_BOTH(gather_inputs);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {
namespace {

using codec::for_type;

SBX_EXPORT_BOTH(gather_inputs);

}  // namespace

namespace star {

template <class R>
void gather(const Neighbourhood& around, const Twins<R>& modes, const Point<R>* moments,
            std::span<const std::int64_t> places, Point<R>* inputs) {
  SBX_DISPATCH_FOR(R, gather_inputs)(around, modes, moments, places, inputs);
}

template void gather(const Neighbourhood&, const Twins<float>&, const Point<float>*,
                     std::span<const std::int64_t>, Point<float>*);
template void gather(const Neighbourhood&, const Twins<double>&, const Point<double>*,
                     std::span<const std::int64_t>, Point<double>*);

}  // namespace star
}  // namespace sbx::spectral
#endif
