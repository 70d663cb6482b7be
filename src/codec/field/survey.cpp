#include "codec/field/survey.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/survey.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::field::HWY_NAMESPACE {

using namespace codec::HWY_NAMESPACE;  // NOLINT(google-build-using-namespace)

template <class D, class T>
HWY_INLINE auto load_doubles(D d, const T* from) {
  if constexpr (std::is_same_v<T, double>) {
    return hn::LoadU(d, from);
  } else {
    return hn::PromoteTo(d, hn::LoadU(hn::Rebind<T, D>(), from));
  }
}

/// One row of a source's arrays. `second` and `weights` may be null.
template <class T>
struct Row {
  const T* first;
  const T* second;
  const T* weights;
  bool are_inverse;
  /// From a value to its next along each axis, or 0 if there is none or its slope is not wanted.
  Index3 next;
};

/// Adds the values from `begin` to `end`, which are whole vectors of `d`.
template <class D, class T>
HWY_INLINE void add_stretch(D d, const Row<T>& row, std::int64_t begin, std::int64_t end,
                            SurveySums& sums) {
  constexpr std::int64_t kAhead = 2048 / sizeof(T);  // The hardware stops at the end of a page.
  const auto channel_0 = [&](std::int64_t at) HWY_ATTR {
    const auto value = load_doubles(d, row.first + at);
    return row.second ? (value + load_doubles(d, row.second + at)) * hn::Set(d, 0.5) : value;
  };
  auto squares = hn::Zero(d);
  auto weighted_squares = hn::Zero(d);
  decltype(squares) slopes[3] = {hn::Zero(d), hn::Zero(d), hn::Zero(d)};
  for (auto k = begin; k < end; k += hn::MaxLanes(d)) {
    __builtin_prefetch(row.first + k + row.next[0] + kAhead);
    auto last = load_doubles(d, row.first + k);
    if (row.second) {
      __builtin_prefetch(row.second + k + row.next[0] + kAhead);
      last -= load_doubles(d, row.second + k);
    }
    auto square = last * last;
    squares += square;
    if (row.weights) {
      __builtin_prefetch(row.weights + k + kAhead);
      const auto weight = load_doubles(d, row.weights + k);
      square = row.are_inverse ? square / weight : square * weight;
    }
    weighted_squares += square;
    const auto here = channel_0(k);
    for (int axis = 0; axis < 3; ++axis) {
      const auto slope = channel_0(k + row.next[axis]) - here;
      slopes[axis] += slope * slope;
    }
  }
  sums.squares += sum_of(squares);
  sums.weighted_squares += sum_of(weighted_squares);
  for (int axis = 0; axis < 3; ++axis) sums.slopes[axis] += sum_of(slopes[axis]);
}

template <class T>
SurveySums add_rows(const Source& source) {
  constexpr hn::CappedTag<double, kLanes / 2> kWide;
  constexpr hn::CappedTag<double, 1> kOne;
  const auto& first = std::get<View<const T>>(source.arrays[0]);
  const auto [planes, rows, length] = first.extent;
  const auto row_of = [](const Input& input, bool exists, std::int64_t i, std::int64_t j) {
    return exists ? std::get<View<const T>>(input).row(i, j) : nullptr;
  };
  const bool has_slopes = source.norms[0].stiffness > 0;
  const std::int64_t in_vectors = (length - 1) / hn::MaxLanes(kWide) * hn::MaxLanes(kWide);
  SurveySums sums;
  for (std::int64_t i = 0; i < planes && length > 0; ++i) {
    for (std::int64_t j = 0; j < rows; ++j) {
      Row<T> row{first.row(i, j),
                 row_of(source.arrays[1], source.channels() == 2, i, j),
                 row_of(source.weights, source.weighting != Weights::none, i, j),
                 source.weighting == Weights::inverse,
                 {}};
      if (has_slopes)
        row.next = {i + 1 < planes ? first.stride[0] : 0, j + 1 < rows ? first.stride[1] : 0, 1};
      if (in_vectors > 0) add_stretch(kWide, row, 0, in_vectors, sums);
      add_stretch(kOne, row, in_vectors, length - 1, sums);
      row.next[2] = 0;
      add_stretch(kOne, row, length - 1, length, sums);
    }
  }
  return sums;
}
SBX_INSTANTIATE_BOTH(add_rows);

}  // namespace sbx::codec::field::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec::field {

SBX_EXPORT_BOTH(add_rows);

namespace {

bool all_finite(const Input& input) {
  const auto check = [](const auto& view) {
    return std::all_of(view.data, view.data + volume(view.extent),
                       [](auto x) { return std::isfinite(x); });
  };
  return std::visit(check, input);
}

}  // namespace

// Differences between neighbours never exceed the spectral gradient, nor does `k` exceed pi. The
// first of two channels has no mass, and only the second a stiffness under 0.
Survey survey_source(const Source& source) {
  const SurveySums sums = source.header.info.value_bytes == sizeof(float)
                              ? SBX_DISPATCH_FOR(float, add_rows)(source)
                              : SBX_DISPATCH_FOR(double, add_rows)(source);
  const auto [mass, stiffness] = source.norms[source.channels() - 1];
  // A mass of 0 still passes a NaN or an infinity on.
  double floor = mass * sums.weighted_squares;
  for (int axis = 0; axis < 3; ++axis) {
    const double weight = source.header.axis_weights[axis];
    if (source.norms[0].stiffness > 0)
      floor += (1 - 1e-6) * source.norms[0].stiffness * weight * sums.slopes[axis];
    if (stiffness < 0)
      floor += (1 + 1e-6) * stiffness * weight * std::numbers::pi * std::numbers::pi * sums.squares;
  }
  const double kinetic_energy = source.channels() == 2 ? mass * sums.weighted_squares : 0;
  if (std::isfinite(floor)) return {true, floor * (1 - 1e-9), kinetic_energy};
  // Finite values can overflow the sums too.
  return {std::all_of(source.arrays.begin(), source.arrays.begin() + source.channels(), all_finite),
          0, kinetic_energy};
}

}  // namespace sbx::codec::field
#endif
