#include "codec/block/packed.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "codec/block/cursor.hpp"
#include "codec/block/lattice.hpp"
#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/block/packed.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/block/dither-inl.hpp"
#include "codec/block/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

template <class T>
RunErrors round_run(const Run<T>& values, int count, T gain, std::uint64_t key,
                    Run<std::int32_t>& points) {
  const Tag<T> d;
  const hn::Rebind<std::int32_t, decltype(d)> ints;
  Sum<Tag<T>> sum;
  Sum<Tag<T>> squares;
  auto largest = hn::Zero(d);
#pragma GCC unroll 4
  for (int i = 0; i < kGroupSize; i += kWidth<T>) {
    const auto x = hn::Load(d, &values[i]) * hn::Set(d, gain);
    const auto offset = dither(d, key, i);
    // A large value would round away the dither's low bits, and so meet the same tie in each step.
    const auto whole = nearest(x);
    const auto point = whole + nearest(x - whole + offset);
    const auto error =
        hn::IfThenElseZero(hn::FirstN(d, std::max(count - i, 0)), point - offset - x);
    sum.add(error);
    squares.add_product(error, error);
    largest = hn::Max(largest, hn::Abs(x));
    if constexpr (sizeof(T) == 4) {
      hn::Store(hn::ConvertTo(ints, point), ints, &points[i]);
    } else {
      hn::Store(hn::DemoteTo(ints, point), ints, &points[i]);
    }
  }
  return {sum.total(), squares.total(), max_of(largest)};
}

template <class T>
void restore_run(const Run<std::int32_t>& points, T gain, T shift, std::uint64_t key,
                 Run<T>& values) {
  const hn::CappedTag<T, kLanes> d;
  const hn::Rebind<std::int32_t, decltype(d)> ints;
  for (int i = 0; i < kGroupSize; i += hn::Lanes(d)) {
    const auto point = to_reals(d, hn::Load(ints, &points[i]));
    hn::Store((point - (dither(d, key, i) + hn::Set(d, shift))) / hn::Set(d, gain), d, &values[i]);
  }
}

SBX_INSTANTIATE_BOTH(round_run);
SBX_INSTANTIATE_BOTH(restore_run);

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

SBX_EXPORT_BOTH(round_run);
SBX_EXPORT_BOTH(restore_run);

namespace {

// The spacing is a little under twice the cap, which leaves room to put the block's sum right.
constexpr double kSpacingPerCap = 1.6;

template <class T>
constexpr double kLargestPoint = sizeof(T) == 4 ? 0x1p22 : 0x1p30;

}  // namespace

template <class T>
std::optional<PackedErrors> encode_packed(View<const T> block, std::uint64_t key, double noise_rms,
                                          const Order& order, std::vector<std::byte>& payload) {
  const auto gain = gain_for_spacing<T>(
      std::min(noise_rms / std::sqrt(kRoundingVariance), kSpacingPerCap * order.max_error));
  if (!gain) return std::nullopt;
  base::ByteWriter out(payload);
  out.put(*gain);
  const auto mean_at = payload.size();
  out.put(0.0F);

  Run<T> values;
  Run<std::int32_t> points;
  RunErrors total;
  double round_off_squares = 0;
  for (Cursor cursor(block); const int count = cursor.next_count();) {
    cursor.read(values);
    key = derive_key(key, 0);
    const auto errors = SBX_DISPATCH_FOR(T, round_run)(values, count, *gain, key, points);
    if (!std::isfinite(errors.squares) || errors.largest_value > kLargestPoint<T>)
      return std::nullopt;
    write_run(points, count, out);
    total.sum += errors.sum;
    total.squares += errors.squares;
    total.largest_value = std::max(total.largest_value, errors.largest_value);
    round_off_squares += count * (errors.largest_value + 1) * (errors.largest_value + 1);
  }
  const auto count = static_cast<double>(volume(block.extent));
  const auto mean_error = static_cast<float>(total.sum / count);
  std::memcpy(&payload[mean_at], &mean_error, sizeof(mean_error));

  // Four roundings in `T` lie between a value and what arrives.
  constexpr double kRoundOff = 2 * std::numeric_limits<T>::epsilon();
  const double worst = 0.5 + std::abs(mean_error) + kRoundOff * (total.largest_value + 1);
  if (worst / *gain > order.max_error) return std::nullopt;
  const double rms = std::sqrt(total.squares / count) / *gain;
  const double round_off = kRoundOff * std::sqrt(round_off_squares / count) / *gain;
  // Those roundings are independent, so their rms is half their sum.
  if (order.strict && std::hypot(rms, round_off / 2) * *gain > std::sqrt(kStrictVariance)) {
    return std::nullopt;
  }
  return PackedErrors{rms * (1 + 1e-5) + round_off, rms * rms};
}

template <class T>
void decode_packed(base::ByteReader& in, std::uint64_t key, View<T> block) {
  const T gain = read_gain<T>(in);
  const T mean_error = in.get<float>();
  Run<T> values;
  Run<std::int32_t> points;
  for (Cursor cursor(block); const int count = cursor.next_count();) {
    read_run(in, count, points);
    key = derive_key(key, 0);
    SBX_DISPATCH_FOR(T, restore_run)(points, gain, mean_error, key, values);
    cursor.write(values);
  }
}

template std::optional<PackedErrors> encode_packed(View<const float>, std::uint64_t, double,
                                                   const Order&, std::vector<std::byte>&);
template std::optional<PackedErrors> encode_packed(View<const double>, std::uint64_t, double,
                                                   const Order&, std::vector<std::byte>&);
template void decode_packed(base::ByteReader&, std::uint64_t, View<float>);
template void decode_packed(base::ByteReader&, std::uint64_t, View<double>);

}  // namespace sbx::codec
#endif
