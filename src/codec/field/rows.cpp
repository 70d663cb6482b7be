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

float round_row(float* row, float scale, float threshold, std::int32_t* levels) {
  auto sum = hn::Zero(kF);
  for (int i = 0; i < kRow; i += kN) {
    const auto value = hn::LoadU(kF, row + i) * hn::Set(kF, scale);
    const auto size = hn::Floor(hn::Abs(value) + hn::Set(kF, 1 - threshold));
    const auto level = hn::CopySignToAbs(size, value);
    hn::StoreU(hn::ConvertTo(kI, level), kI, levels + i);
    hn::StoreU(value - level, kF, row + i);
    sum += size;
  }
  return sum_of(sum);
}

}  // namespace sbx::codec::field::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec::field {

HWY_EXPORT(row_magnitude);
HWY_EXPORT(row_squares);
HWY_EXPORT(round_row);

float row_magnitude(const float* row) { return HWY_DYNAMIC_DISPATCH(row_magnitude)(row); }
float row_squares(const float* row) { return HWY_DYNAMIC_DISPATCH(row_squares)(row); }

float round_row(float* row, float scale, float threshold, std::int32_t* levels) {
  return HWY_DYNAMIC_DISPATCH(round_row)(row, scale, threshold, levels);
}

}  // namespace sbx::codec::field
#endif
