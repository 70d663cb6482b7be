#include "codec/field/loops.hpp"

#include <algorithm>
#include <limits>
#include <type_traits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/loops.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::field::HWY_NAMESPACE {
namespace {

using namespace codec::HWY_NAMESPACE;  // NOLINT(google-build-using-namespace)

constexpr hn::CappedTag<double, kLanes / 2> kD;
constexpr hn::Rebind<float, hn::CappedTag<double, kLanes / 2>> kNarrow;
constexpr std::ptrdiff_t kND = hn::MaxLanes(kD);
using Doubles = decltype(hn::Zero(kD));

HWY_INLINE Doubles all(double value) { return hn::Set(kD, value); }
HWY_INLINE Doubles get(const double* from) { return hn::LoadU(kD, from); }
HWY_INLINE Doubles get(const float* from) { return hn::PromoteTo(kD, hn::LoadU(kNarrow, from)); }
HWY_INLINE void put(Doubles v, double* to) { hn::StoreU(v, kD, to); }
HWY_INLINE void put(Doubles v, float* to) { hn::StoreU(hn::DemoteTo(kNarrow, v), kNarrow, to); }

// Calls `visit(at, inside)` for each vector of the first `extent` values of the brick.
template <class D, class Visit>
HWY_INLINE void each_vector(D d, const BrickLayout& layout, std::array<int, 3> extent,
                            const Visit& visit) {
  constexpr int kStep = hn::MaxLanes(D());
  const int whole = extent[2] / kStep * kStep;
  const auto every = hn::FirstN(d, kStep);
  const auto tail = hn::FirstN(d, extent[2] - whole);
  const int stride = layout.row_stride();
  for (int i = 0; i < extent[0]; ++i) {
    std::ptrdiff_t row = layout.offset(i, 0, 0);
    for (int j = 0; j < extent[1]; ++j, row += stride) {
      for (int k = 0; k < whole; k += kStep) visit(row + k, every);
      if (whole < extent[2]) visit(row + whole, tail);
    }
  }
}

template <class Visit>
HWY_INLINE void each(const BrickLayout& layout, const Visit& visit) {
  each_vector(kD, layout, layout.extent, visit);
}

// The last vector overlaps the one before, since the client's rows have no padding.
template <class From, class To>
HWY_INLINE void copy_row(const From* from, std::ptrdiff_t count, To* to) {
  if (count < kND) {
    for (std::ptrdiff_t k = 0; k < count; ++k) to[k] = static_cast<To>(from[k]);
    return;
  }
  for (std::ptrdiff_t k = 0; k < count - kND; k += kND) put(get(from + k), to + k);
  put(get(from + count - kND), to + count - kND);
}

// A brick's rows are too short for the CPU to see them coming.
template <class T>
HWY_INLINE void prefetch_row(const T* row, std::ptrdiff_t count) {
  for (std::ptrdiff_t k = 0; k < count; k += 64 / sizeof(T)) hwy::Prefetch(row + k);
  hwy::Prefetch(row + count - 1);
}

template <class T>
HWY_INLINE void gather_rows(View<const T> from, BrickLayout layout, double* to) {
  for (int i = 0; i < from.extent[0]; ++i) {
    for (int j = 0; j < from.extent[1]; ++j) {
      if (i + 1 < from.extent[0]) prefetch_row(from.row(i + 1, j), from.extent[2]);
      copy_row(from.row(i, j), from.extent[2], to + layout.offset(i, 0, j));
    }
  }
}

template <class T>
HWY_INLINE void scatter_rows(const double* from, BrickLayout layout, View<T> to) {
  for (int i = 0; i < to.extent[0]; ++i) {
    for (int j = 0; j < to.extent[1]; ++j) {
      if (i + 1 < to.extent[0]) prefetch_row(to.row(i + 1, j), to.extent[2]);
      copy_row(from + layout.offset(i, 0, j), to.extent[2], to.row(i, j));
    }
  }
}

}  // namespace

void gather_floats(View<const float> from, const BrickLayout& layout, double* to) {
  gather_rows(from, layout, to);
}
void gather_doubles(View<const double> from, const BrickLayout& layout, double* to) {
  gather_rows(from, layout, to);
}
void scatter_floats(const double* from, const BrickLayout& layout, View<float> to) {
  scatter_rows(from, layout, to);
}
void scatter_doubles(const double* from, const BrickLayout& layout, View<double> to) {
  scatter_rows(from, layout, to);
}

void split_levels(const BrickLayout& layout, double* first, double* second) {
  each(layout, [=](auto at, auto /*inside*/) HWY_ATTR {
    const auto a = get(first + at);
    const auto b = get(second + at);
    put((a + b) * all(0.5), first + at);
    put(a - b, second + at);
  });
}

void join_levels(const BrickLayout& layout, std::array<double, 2> offsets, bool round_to_float,
                 double* first, double* second) {
  const auto rounded = [=](Doubles v) HWY_ATTR {
    return round_to_float ? hn::PromoteTo(kD, hn::DemoteTo(kNarrow, v)) : v;
  };
  each(layout, [=](auto at, auto /*inside*/) HWY_ATTR {
    auto mean = get(first + at) + all(offsets[0]);
    if (second != nullptr) {
      const auto half = (get(second + at) + all(offsets[1])) * all(0.5);
      put(rounded(mean - half), second + at);
      mean += half;
    }
    put(rounded(mean), first + at);
  });
}

void invert(const BrickLayout& layout, double* x) {
  each(layout, [=](auto at, auto inside)
                   HWY_ATTR { put(all(1) / hn::IfThenElse(inside, get(x + at), all(1)), x + at); });
}

double subtract(const BrickLayout& layout, double* x, const double* y) {
  auto largest = all(0);
  each(layout, [&largest, x, y](auto at, auto inside) HWY_ATTR {
    const auto rest = hn::IfThenElseZero(inside, get(x + at) - get(y + at));
    largest = hn::Max(largest, hn::Abs(rest));
    put(rest, x + at);
  });
  return max_of(largest);
}

void narrow(const BrickLayout& layout, const double* from, double shift, double scale, float* to) {
  each(layout, [=](auto at, auto inside) HWY_ATTR {
    put(hn::IfThenElseZero(inside, (get(from + at) - all(shift)) * all(scale)), to + at);
  });
}

void widen(const BrickLayout& layout, const float* from, double scale, bool add, double* to) {
  each(layout, [=](auto at, auto /*inside*/) HWY_ATTR {
    const auto value = get(from + at) * all(scale);
    put(add ? get(to + at) + value : value, to + at);
  });
}

Moments moments(const BrickLayout& layout, const double* x, const double* weights) {
  const auto first = all(x[0]);
  auto lowest = first;
  auto highest = first;
  Doubles sums[5] = {all(0), all(0), all(0), all(0), all(0)};
  each(layout, [&](auto at, auto inside) HWY_ATTR {
    lowest = hn::Min(lowest, hn::IfThenElse(inside, get(x + at), first));
    highest = hn::Max(highest, hn::IfThenElse(inside, get(x + at), first));
    const auto value = hn::IfThenElseZero(inside, get(x + at));
    const auto weight = hn::IfThenElseZero(inside, weights != nullptr ? get(weights + at) : all(1));
    sums[0] += value;
    sums[1] += value * value;
    sums[2] += weight;
    sums[3] += weight * value;
    sums[4] += weight * value * value;
  });
  return {min_of(lowest),  max_of(highest), sum_of(sums[0]), sum_of(sums[1]),
          sum_of(sums[2]), sum_of(sums[3]), sum_of(sums[4])};
}

double sum_of_squares(const BrickLayout& layout, const float* x) {
  double total = 0;
  for (int i = 0; i < layout.extent[0]; ++i) {  // Short sums keep float's round-off small.
    const float* plane = x + layout.offset(i, 0, 0);
    auto sum = hn::Zero(kF);
    each_vector(kF, layout, {1, layout.extent[1], layout.extent[2]},
                [&](auto at, auto inside) HWY_ATTR {
                  const auto value = hn::IfThenElseZero(inside, hn::LoadU(kF, plane + at));
                  sum += value * value;
                });
    total += sum_of(sum);
  }
  return total;
}

// Highway builds an `Iota` from a variable on the stack, whose load would wait for every store.
HWY_INLINE auto dither_at(std::uint32_t seed, int first) {
  const hn::RebindToUnsigned<decltype(kI)> u;
  constexpr std::uint32_t kGoldenRatio = 0x9e3779b1;
  auto bits = hn::Iota(u, 0) * hn::Set(u, kGoldenRatio) +
              hn::Set(u, (seed + static_cast<std::uint32_t>(first)) * kGoldenRatio);
  bits = hn::Xor(bits, hn::ShiftRight<15>(bits)) * hn::Set(u, 0x85ebca6b);
  bits = hn::Xor(bits, hn::ShiftRight<13>(bits)) * hn::Set(u, 0xc2b2ae35);
  // An odd number of 17 bits is exact in float, and lies evenly around 0.
  const auto odd = hn::Or(hn::ShiftRight<15>(hn::BitCast(kI, bits)), hn::Set(kI, 1));
  return hn::ConvertTo(kF, odd) * hn::Set(kF, 0x1p-17F);
}

// Scalar moves beat vector gathers and scatters on most CPUs. A group keeps them in the L1 cache.
int quantise(const float* from, std::span<const std::uint16_t> order, const float* spacing,
             Dither dither, std::int32_t* to, float* variances) {
  int used = 0;
  for (int start = 0; start < std::ssize(order); start += kGroup) {
    const int count = std::min<int>(kGroup, std::ssize(order) - start);
    alignas(64) float group[kGroup];
#pragma GCC unroll 8
    for (int i = 0; i < count; ++i) group[i] = from[order[start + i]];
    std::fill(group + count, group + round_up(count, kLanes), 0.0F);
    const bool is_dithered = start < dither.count;
    auto any = hn::Zero(kI);
    auto variance = hn::Zero(kI);
    for (int i = 0; i < round_up(count, kLanes); i += kN) {
      auto value = hn::Load(kF, group + i);
      if (spacing != nullptr) value /= hn::LoadU(kF, spacing + start + i);
      if (is_dithered) {
        // A sum of integers is the same for any width of vector.
        const auto rest = hn::Abs(value - hn::ConvertTo(kF, hn::NearestInt(value)));
        variance += hn::NearestInt(rest * (hn::Set(kF, 1) - rest) * hn::Set(kF, 0x1p16F));
        value += hn::IfThenElseZero(hn::Gt(rest, hn::Set(kF, dither.least_rest)),
                                    dither_at(dither.seed, start + i));
      }
      const auto level = hn::NearestInt(value);
      any = hn::Or(any, level);
      hn::StoreU(level, kI, to + start + i);
    }
    if (is_dithered) {
      variances[start / kGroup] =
          0x1p-16F * static_cast<float>(hn::GetLane(hn::SumOfLanes(kI, variance)));
    }
    if (!hn::AllTrue(kI, hn::Eq(any, hn::Zero(kI)))) used = start + count;
  }
  return used;
}

void dequantise(const std::int32_t* from, std::span<const std::uint16_t> order,
                const float* spacing, Dither dither, float* to) {
  for (int start = 0; start < std::ssize(order); start += kGroup) {
    const int count = std::min<int>(kGroup, std::ssize(order) - start);
    alignas(64) float group[kGroup];
    for (int i = 0; i < count; i += kN) {
      auto value = hn::ConvertTo(kF, hn::LoadU(kI, from + start + i));
      if (start < dither.count) value -= dither_at(dither.seed, start + i);
      if (spacing != nullptr) value *= hn::LoadU(kF, spacing + start + i);
      hn::Store(value, kF, group + i);
    }
#pragma GCC unroll 8
    for (int i = 0; i < count; ++i) to[order[start + i]] = group[i];
  }
}

}  // namespace sbx::codec::field::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec::field {

HWY_EXPORT(gather_floats);
HWY_EXPORT(gather_doubles);
HWY_EXPORT(scatter_floats);
HWY_EXPORT(scatter_doubles);
HWY_EXPORT(split_levels);
HWY_EXPORT(join_levels);
HWY_EXPORT(invert);
HWY_EXPORT(subtract);
HWY_EXPORT(narrow);
HWY_EXPORT(widen);
HWY_EXPORT(moments);
HWY_EXPORT(sum_of_squares);
HWY_EXPORT(quantise);
HWY_EXPORT(dequantise);

void gather(View<const float> from, const BrickLayout& layout, double* to) {
  HWY_DYNAMIC_DISPATCH(gather_floats)(from, layout, to);
}

void gather(View<const double> from, const BrickLayout& layout, double* to) {
  HWY_DYNAMIC_DISPATCH(gather_doubles)(from, layout, to);
}

void scatter(const double* from, const BrickLayout& layout, View<float> to) {
  HWY_DYNAMIC_DISPATCH(scatter_floats)(from, layout, to);
}

void scatter(const double* from, const BrickLayout& layout, View<double> to) {
  HWY_DYNAMIC_DISPATCH(scatter_doubles)(from, layout, to);
}

void split_levels(const BrickLayout& layout, double* first, double* second) {
  HWY_DYNAMIC_DISPATCH(split_levels)(layout, first, second);
}

void join_levels(const BrickLayout& layout, std::array<double, 2> offsets, bool round_to_float,
                 double* first, double* second) {
  HWY_DYNAMIC_DISPATCH(join_levels)(layout, offsets, round_to_float, first, second);
}

void invert(const BrickLayout& layout, double* x) { HWY_DYNAMIC_DISPATCH(invert)(layout, x); }

double subtract(const BrickLayout& layout, double* x, const double* y) {
  return HWY_DYNAMIC_DISPATCH(subtract)(layout, x, y);
}

void narrow(const BrickLayout& layout, const double* from, double shift, double scale, float* to) {
  HWY_DYNAMIC_DISPATCH(narrow)(layout, from, shift, scale, to);
}

void widen(const BrickLayout& layout, const float* from, double scale, bool add, double* to) {
  HWY_DYNAMIC_DISPATCH(widen)(layout, from, scale, add, to);
}

Moments moments(const BrickLayout& layout, const double* x, const double* weights) {
  return HWY_DYNAMIC_DISPATCH(moments)(layout, x, weights);
}

double sum_of_squares(const BrickLayout& layout, const float* x) {
  return HWY_DYNAMIC_DISPATCH(sum_of_squares)(layout, x);
}

int quantise(const float* from, std::span<const std::uint16_t> order, const float* spacing,
             Dither dither, std::int32_t* to, float* variances) {
  return HWY_DYNAMIC_DISPATCH(quantise)(from, order, spacing, dither, to, variances);
}

void dequantise(const std::int32_t* from, std::span<const std::uint16_t> order,
                const float* spacing, Dither dither, float* to) {
  HWY_DYNAMIC_DISPATCH(dequantise)(from, order, spacing, dither, to);
}

}  // namespace sbx::codec::field
#endif
