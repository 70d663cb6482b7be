#include "codec/field/rows.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/rows.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::field::HWY_NAMESPACE {

using namespace codec::HWY_NAMESPACE;  // NOLINT(google-build-using-namespace)

float row_magnitude(const float* row) {
  auto sum = hn::Zero(kF);
  for (int i = 0; i < kRow; i += kN) sum += hn::Abs(hn::LoadU(kF, row + i));
  return sum_of(sum);
}

float row_squares(const float* row) {
  SquareSum sum;
  for (int i = 0; i < kRow; i += kN) sum.add(hn::LoadU(kF, row + i));
  return sum.total();
}

bool round_row(float* row, float scale, std::int32_t* levels) {
  auto any = hn::Zero(kI);
  for (int i = 0; i < kRow; i += kN) {
    const auto value = hn::LoadU(kF, row + i) * hn::Set(kF, scale);
    const auto level = hn::NearestInt(value);
    hn::StoreU(level, kI, levels + i);
    hn::StoreU(value - hn::ConvertTo(kF, level), kF, row + i);
    any = hn::Or(any, level);
  }
  return !hn::AllTrue(kI, hn::Eq(any, hn::Zero(kI)));
}

void rotate(float* HWY_RESTRICT before, float* HWY_RESTRICT after, std::int64_t count, float keep,
            float mix) {
  for (std::int64_t i = 0; i < count; ++i) {
    const float old = before[i];
    before[i] = std::fma(keep, old, -mix * after[i]);
    after[i] = std::fma(keep, after[i], mix * old);
  }
}

void rotate_about(float* seam, int reach, const float* keep, const float* mix, float sign) {
  constexpr hn::CappedTag<float, 4> kQuad;
  constexpr int kStep = hn::MaxLanes(kQuad);
  int i = 0;
  for (; kStep == 4 && HWY_NATIVE_FMA && i + kStep <= reach; i += kStep) {
    const auto own = hn::LoadU(kQuad, keep + i);
    const auto other = hn::LoadU(kQuad, mix + i) * hn::Set(kQuad, sign);
    const auto before = hn::Reverse(kQuad, hn::LoadU(kQuad, seam - i - kStep));
    const auto after = hn::LoadU(kQuad, seam + i);
    hn::StoreU(hn::Reverse(kQuad, hn::MulAdd(own, before, hn::Neg(other) * after)), kQuad,
               seam - i - kStep);
    hn::StoreU(hn::MulAdd(own, after, other * before), kQuad, seam + i);
  }
  for (; i < reach; ++i) rotate(seam - 1 - i, seam + i, 1, keep[i], sign * mix[i]);
}

template <class From, class To>
void rescale(const From* HWY_RESTRICT from, std::int64_t count, double factor,
             To* HWY_RESTRICT to) {
  for (std::int64_t i = 0; i < count; ++i) to[i] = static_cast<To>(from[i] * factor);
}

constexpr auto& rescale_floats = rescale<float, float>;
constexpr auto& rescale_from_doubles = rescale<double, float>;
constexpr auto& rescale_to_doubles = rescale<float, double>;

}  // namespace sbx::codec::field::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec::field {

HWY_EXPORT(row_magnitude);
HWY_EXPORT(row_squares);
HWY_EXPORT(round_row);
HWY_EXPORT(rotate);
HWY_EXPORT(rotate_about);
HWY_EXPORT(rescale_floats);
HWY_EXPORT(rescale_from_doubles);
HWY_EXPORT(rescale_to_doubles);

float row_magnitude(const float* row) { return HWY_DYNAMIC_DISPATCH(row_magnitude)(row); }
float row_squares(const float* row) { return HWY_DYNAMIC_DISPATCH(row_squares)(row); }

bool round_row(float* row, float scale, std::int32_t* levels) {
  return HWY_DYNAMIC_DISPATCH(round_row)(row, scale, levels);
}

void rotate(float* before, float* after, std::int64_t count, float keep, float mix) {
  HWY_DYNAMIC_DISPATCH(rotate)(before, after, count, keep, mix);
}

void rotate_about(float* seam, int reach, const float* keep, const float* mix, float sign) {
  HWY_DYNAMIC_DISPATCH(rotate_about)(seam, reach, keep, mix, sign);
}

void rescale(const float* from, std::int64_t count, double factor, float* to) {
  HWY_DYNAMIC_DISPATCH(rescale_floats)(from, count, factor, to);
}

void rescale(const double* from, std::int64_t count, double factor, float* to) {
  HWY_DYNAMIC_DISPATCH(rescale_from_doubles)(from, count, factor, to);
}

void rescale(const float* from, std::int64_t count, double factor, double* to) {
  HWY_DYNAMIC_DISPATCH(rescale_to_doubles)(from, count, factor, to);
}

}  // namespace sbx::codec::field
#endif
