#include "spectral/lines/passes.hpp"

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/lines/passes.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

/// Makes `a - i b` and `a + i b`.
template <class T>
HWY_INLINE void cross(Complex<T> a, Complex<T> b, Complex<T>& minus, Complex<T>& plus) {
  minus = {hn::Add(a.re, b.im), hn::Sub(a.im, b.re)};
  plus = {hn::Sub(a.re, b.im), hn::Add(a.im, b.re)};
}

/// The discrete Fourier transform of an odd number of points, halved by its symmetry.
template <int kRoom, class T>
HWY_INLINE void odd_butterfly(int radix, const ComplexConstant<T>* roots, Complex<T>* x) {
  const int half = radix / 2;
  Complex<T> sums[kRoom / 2];
  Complex<T> differences[kRoom / 2];
  const auto first = x[0];
  for (int p = 0; p < half; ++p) {
    sums[p] = x[p + 1] + x[radix - 1 - p];
    differences[p] = x[p + 1] - x[radix - 1 - p];
    x[0] = x[0] + sums[p];
  }
  for (int q = 0; q < half; ++q, roots += half) {
    auto even =
        kRoom == 3 ? scale_add(sums[0], T{-0.5}, first) : scale_add(sums[0], roots->re, first);
    auto odd = differences[0] * roots->im;
    for (int p = 1; p < half; ++p) {
      even = scale_add(sums[p], roots[p].re, even);
      odd = scale_add(differences[p], roots[p].im, odd);
    }
    cross(even, odd, x[q + 1], x[radix - 1 - q]);
  }
}

/// `kRoom` is the radix, except that `kMaxRadix` serves every prime that has no code of its own.
template <int kRoom, class T>
HWY_INLINE void butterfly(int radix, const ComplexConstant<T>* roots, Complex<T>* x) {
  constexpr int kEven = kRoom & -kRoom;
  constexpr int kOdd = kRoom / kEven;
  if constexpr (kEven == 1) {
    odd_butterfly<kRoom>(radix, roots, x);
  } else if constexpr (kOdd > 1) {
    // Coprime factors need no twiddles between them (Good and Thomas).
    Complex<T> rows[kOdd][kEven];
#pragma GCC unroll 8
    for (int i = 0; i < kOdd; ++i) {
#pragma GCC unroll 8
      for (int j = 0; j < kEven; ++j) rows[i][j] = x[(i * kEven + j * kOdd) % kRoom];
      butterfly<kEven>(kEven, roots, rows[i]);
    }
#pragma GCC unroll 8
    for (int j = 0; j < kEven; ++j) {
      Complex<T> column[kOdd];
#pragma GCC unroll 8
      for (int i = 0; i < kOdd; ++i) column[i] = rows[i][j];
      butterfly<kOdd>(kOdd, roots, column);
#pragma GCC unroll 8
      for (int k = j; k < kRoom; k += kEven) x[k] = column[k % kOdd];
    }
  } else if constexpr (kRoom == 2) {
    const auto difference = x[0] - x[1];
    x[0] = x[0] + x[1];
    x[1] = difference;
  } else if constexpr (kRoom == 4) {
    const auto even = x[0] + x[2];
    const auto odd = x[1] + x[3];
    cross(x[0] - x[2], x[1] - x[3], x[1], x[3]);
    x[0] = even + odd;
    x[2] = even - odd;
  } else {
    static_assert(kRoom == 8);
    Complex<T> even[] = {x[0], x[2], x[4], x[6]};
    Complex<T> odd[] = {x[1], x[3], x[5], x[7]};
    butterfly<4>(4, roots, even);
    butterfly<4>(4, roots, odd);
    Complex<T> unused;
    cross(odd[1], odd[1], odd[1], unused);
    cross(odd[3], odd[3], odd[3], unused);
    odd[1] = odd[1] * roots->re;
    x[0] = even[0] + odd[0];
    x[4] = even[0] - odd[0];
    x[1] = even[1] + odd[1];
    x[5] = even[1] - odd[1];
    cross(even[2], odd[2], x[2], x[6]);
    cross(even[3], odd[3] * roots->re, x[3], x[7]);
  }
}

/// The backward transform is the forward one with the real and imaginary parts swapped. `re` is
/// where in a point the part lies that counts as real.
template <int kRoom, class T>
HWY_NOINLINE void butterflies(const Pass<T>& pass, std::int64_t re, std::int64_t points,
                              const T* in, T* out) {
  constexpr auto kPoint = 2 * kBundleLines<T>;
  const auto im = kBundleLines<T> - re;
  const int radix = kRoom == kMaxRadix ? pass.radix : kRoom;
  const auto* roots = pass.roots.data();
  const auto span = pass.span;
  const bool last = span == 1;
  const auto* wavenumbers = pass.wavenumbers.data();
  const auto out_span = last ? points / radix : span;
  for (std::int64_t j = 0; j < span; ++j) {
    const auto* twiddles = pass.twiddles.data() + j * (radix - 1);
    for (auto at = j; at < points; at += radix * span) {
      const auto out_at = last ? *wavenumbers++ : at;
      for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
        Complex<T> x[kRoom];
        const T* from = in + at * kPoint + line;
#pragma GCC unroll 12
        for (int leg = 0; leg < radix; ++leg, from += span * kPoint)
          x[leg] = {hn::Load(Tag<T>{}, from + re), hn::Load(Tag<T>{}, from + im)};
        butterfly<kRoom>(radix, roots, x);
        T* to = out + out_at * kPoint + line;
#pragma GCC unroll 12
        for (int leg = 0; leg < radix; ++leg, to += out_span * kPoint) {
          const auto y = j > 0 && leg > 0 ? x[leg] * twiddles[leg - 1] : x[leg];
          hn::Store(y.re, Tag<T>{}, to + re);
          hn::Store(y.im, Tag<T>{}, to + im);
        }
      }
    }
  }
}

template <class T, int... kRadices>
HWY_INLINE auto butterflies_of(int radix) {
  auto* chosen = butterflies<kMaxRadix, T>;
  ((chosen = radix == kRadices ? butterflies<kRadices, T> : chosen), ...);
  return chosen;
}

template <class T>
void run_pass(const Pass<T>& pass, Direction direction, std::int64_t points, const Point<T>* in,
              Point<T>* out) {
  butterflies_of<T, 2, 3, 4, 5, 6, 7, 8, 10, 12>(pass.radix)(
      pass, direction == Direction::forward ? 0 : kBundleLines<T>, points, in->re.line,
      out->re.line);
}

template <class T>
void multiply(std::span<const ComplexConstant<T>> factors, const Point<T>* in, Point<T>* out) {
  for (std::size_t i = 0; i < factors.size(); ++i) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>)
      store(load(in[i], line) * factors[i], out[i], line);
  }
}

template <class T>
void untangle(std::span<const ComplexConstant<T>> twiddles, T weight, std::int64_t half,
              Point<T>* points) {
  for (std::int64_t k = 0; 2 * k <= half; ++k) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
      const auto a = load(points[k], line);
      const auto b = conjugate(load(points[half - k], line));
      const auto even = (a + b) * weight;
      const auto odd = (a - b) * twiddles[k];
      store(conjugate(even - odd), points[half - k], line);
      store(even + odd, points[k], line);
    }
  }
}

SBX_INSTANTIATE_BOTH(run_pass);
SBX_INSTANTIATE_BOTH(multiply);
SBX_INSTANTIATE_BOTH(untangle);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {

using codec::for_type;

SBX_EXPORT_BOTH(run_pass);
SBX_EXPORT_BOTH(multiply);
SBX_EXPORT_BOTH(untangle);

template <class T>
void run_pass(const Pass<T>& pass, Direction direction, std::int64_t points, const Point<T>* in,
              Point<T>* out) {
  SBX_DISPATCH_FOR(T, run_pass)(pass, direction, points, in, out);
}

template <class T>
void multiply(std::span<const ComplexConstant<T>> factors, const Point<T>* in, Point<T>* out) {
  SBX_DISPATCH_FOR(T, multiply)(factors, in, out);
}

template <class T>
void untangle(std::span<const ComplexConstant<T>> twiddles, T weight, std::int64_t half,
              Point<T>* points) {
  SBX_DISPATCH_FOR(T, untangle)(twiddles, weight, half, points);
}

template void run_pass(const Pass<float>&, Direction, std::int64_t, const Point<float>*,
                       Point<float>*);
template void run_pass(const Pass<double>&, Direction, std::int64_t, const Point<double>*,
                       Point<double>*);
template void multiply(std::span<const ComplexConstant<float>>, const Point<float>*, Point<float>*);
template void multiply(std::span<const ComplexConstant<double>>, const Point<double>*,
                       Point<double>*);
template void untangle(std::span<const ComplexConstant<float>>, float, std::int64_t, Point<float>*);
template void untangle(std::span<const ComplexConstant<double>>, double, std::int64_t,
                       Point<double>*);

}  // namespace sbx::spectral
#endif
