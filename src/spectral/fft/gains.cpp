#include "spectral/fft/gains.hpp"

#include <algorithm>
#include <type_traits>

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/fft/gains.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

// `W` is the type to work in.

template <class W, class T>
HWY_INLINE Vector<W> load_as(const T* from) {
  const auto values = hn::Load(hn::Rebind<T, Tag<W>>{}, from);
  if constexpr (std::is_same_v<T, W>) {
    return values;
  } else {
    return hn::PromoteTo(Tag<W>{}, values);
  }
}

template <class W, class T>
HWY_INLINE void store_from(Vector<W> values, T* to, Write how) {
  const hn::Rebind<T, Tag<W>> narrow;
  if (how == Write::add) values = hn::Add(values, load_as<W>(to));
  if constexpr (std::is_same_v<T, W>) {
    hn::Store(values, narrow, to);
  } else {
    hn::Store(hn::DemoteTo(narrow, values), narrow, to);
  }
}

template <class T>
HWY_INLINE Complex<T> times(Complex<T> a, Complex<T> b) {
  return {hn::NegMulAdd(a.im, b.im, hn::Mul(a.re, b.re)),
          hn::MulAdd(a.re, b.im, hn::Mul(a.im, b.re))};
}

template <class W, class T>
struct Stretched {
  HWY_INLINE Stretched(const Gains<T>& gains, double by) : terms(gains.polynomial.size()) {
    for (std::int64_t l = 0; l < kBundleLines<T>; ++l) {
      re[l] = static_cast<W>(gains.lines[l].value.real() * by);
      im[l] = static_cast<W>(gains.lines[l].value.imag() * by);
      s[l] = static_cast<W>(gains.lines[l].s * by);
    }
    const double inverse = 1 / by;
    double scale = inverse * inverse;
    for (auto i = terms; i-- > 0; scale *= inverse)
      polynomial[i] = static_cast<W>(gains.polynomial[i] * scale);
  }

  alignas(64) W re[kBundleLines<T>];
  alignas(64) W im[kBundleLines<T>];
  alignas(64) W s[kBundleLines<T>];
  W polynomial[kHighestDegree + 1];
  std::size_t terms;
};

/// Several points go together, so that their polynomials' chains of products overlap.
template <bool kReal, int kPoints, class W, class T>
HWY_INLINE void apply_to_points(const Stretched<W, T>& lines, const Factor* factors, double stretch,
                                const Point<T>* in, Point<T>* out, Write how) {
  constexpr int kParts = kBundleLines<T> / kN<W>;
  const Tag<W> tag;
  const auto stretched = [stretch](double value) { return static_cast<W>(value * stretch); };
  Vector<W> s[kPoints * kParts];
  Vector<W> radial[kPoints * kParts];
#pragma GCC unroll 16
  for (int i = 0; i < kPoints * kParts; ++i) {
    s[i] = hn::Add(hn::Load(tag, lines.s + i % kParts * kN<W>),
                   hn::Set(tag, stretched(factors[i / kParts].s)));
    radial[i] = hn::Set(tag, lines.polynomial[0]);
  }
  for (std::size_t term = 1; term < lines.terms; ++term) {
#pragma GCC unroll 16
    for (int i = 0; i < kPoints * kParts; ++i)
      radial[i] = hn::MulAdd(radial[i], s[i], hn::Set(tag, lines.polynomial[term]));
  }
#pragma GCC unroll 16
  for (int i = 0; i < kPoints * kParts; ++i) {
    const auto point = i / kParts;
    const auto l = i % kParts * kN<W>;
    const auto factor = factors[point].value;
    Complex<W> z{load_as<W>(in[point].re.line + l), load_as<W>(in[point].im.line + l)};
    const auto re = hn::Mul(radial[i], hn::Load(tag, lines.re + l));
    if constexpr (kReal) {
      const auto gain = hn::Mul(re, hn::Set(tag, stretched(factor.real())));
      z = {hn::Mul(z.re, gain), hn::Mul(z.im, gain)};
    } else {
      const Complex<W> line{re, hn::Mul(radial[i], hn::Load(tag, lines.im + l))};
      z = times(z, turn_add(line, stretched(factor.imag()), line * stretched(factor.real())));
    }
    store_from<W>(z.re, out[point].re.line + l, how);
    store_from<W>(z.im, out[point].im.line + l, how);
  }
}

template <bool kReal, class W, class T>
HWY_INLINE void apply_gains(const Gains<T>& gains, double stretch, const Point<T>* in,
                            Point<T>* out, Write how) {
  constexpr int kPoints = std::max<int>(4 * kN<W> / kBundleLines<T>, 1);
  const Stretched<W, T> lines(gains, stretch);
  const auto points = gains.points;
  std::size_t i = 0;
  for (; i + kPoints <= points.size(); i += kPoints)
    apply_to_points<kReal, kPoints>(lines, &points[i], stretch, in + i, out + i, how);
  for (; i < points.size(); ++i)
    apply_to_points<kReal, 1>(lines, &points[i], stretch, in + i, out + i, how);
}

template <class T>
void by_formula(const Gains<T>& gains, const Point<T>* in, Point<T>* out, Write how) {
  if (gains.stretch && !std::is_same_v<T, double>) {
    return gains.real ? apply_gains<true, T>(gains, *gains.stretch, in, out, how)
                      : apply_gains<false, T>(gains, *gains.stretch, in, out, how);
  }
  gains.real ? apply_gains<true, double>(gains, 1, in, out, how)
             : apply_gains<false, double>(gains, 1, in, out, how);
}

template <class T>
void by_table(std::span<const Point<T>> table, const Point<T>* in, Point<T>* out, Write how) {
  for (std::size_t i = 0; i < table.size(); ++i) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
      const auto z = times(load(in[i], line), load(table[i], line));
      store(how == Write::add ? z + load(out[i], line) : z, out[i], line);
    }
  }
}

SBX_INSTANTIATE_BOTH(by_formula);
SBX_INSTANTIATE_BOTH(by_table);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {

using codec::for_type;

SBX_EXPORT_BOTH(by_formula);
SBX_EXPORT_BOTH(by_table);

template <class T>
void Gains<T>::apply(const Point<T>* in, Point<T>* out, Write how) const {
  SBX_DISPATCH_FOR(T, by_formula)(*this, in, out, how);
}

template <class T>
void Gains<T>::apply(std::span<const Point<T>> table, const Point<T>* in, Point<T>* out,
                     Write how) {
  SBX_DISPATCH_FOR(T, by_table)(table, in, out, how);
}

template struct Gains<float>;
template struct Gains<double>;

}  // namespace sbx::spectral
#endif
