#include "spectral/fft/gains.hpp"

#include <type_traits>

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/fft/gains.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

constexpr Tag<double> kWide;

template <class T>
HWY_INLINE Vector<double> load_wide(const T* from) {
  const auto values = hn::Load(hn::Rebind<T, Tag<double>>{}, from);
  if constexpr (std::is_same_v<T, double>) {
    return values;
  } else {
    return hn::PromoteTo(kWide, values);
  }
}

template <class T>
HWY_INLINE void store_wide(Vector<double> values, T* to, Write how) {
  const hn::Rebind<T, Tag<double>> narrow;
  if (how == Write::add) values = hn::Add(values, load_wide(to));
  if constexpr (std::is_same_v<T, double>) {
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

template <bool kReal, class T>
HWY_INLINE void apply_gains(const Gains<T>& gains, const Point<T>* in, Point<T>* out, Write how) {
  constexpr auto kParts = kBundleLines<T> / kN<double>;
  double lines[3][kBundleLines<T>];
  for (std::int64_t l = 0; l < kBundleLines<T>; ++l) {
    lines[0][l] = gains.lines[l].value.real();
    lines[1][l] = gains.lines[l].value.imag();
    lines[2][l] = gains.lines[l].s;
  }
  const auto polynomial = gains.polynomial;
  for (const auto [factor, point_s] : gains.points) {
    Vector<double> s[kParts];
    Vector<double> radial[kParts];
#pragma GCC unroll 4
    for (std::int64_t part = 0; part < kParts; ++part) {
      s[part] = hn::Add(hn::LoadU(kWide, lines[2] + part * kN<double>), hn::Set(kWide, point_s));
      radial[part] = hn::Set(kWide, polynomial.front());
    }
    for (const double coefficient : polynomial.subspan(1)) {
#pragma GCC unroll 4
      for (std::int64_t part = 0; part < kParts; ++part)
        radial[part] = hn::MulAdd(radial[part], s[part], hn::Set(kWide, coefficient));
    }
#pragma GCC unroll 4
    for (std::int64_t part = 0; part < kParts; ++part) {
      const auto l = part * kN<double>;
      Complex<double> z{load_wide(in->re.line + l), load_wide(in->im.line + l)};
      const auto re = hn::Mul(radial[part], hn::LoadU(kWide, lines[0] + l));
      if constexpr (kReal) {
        const auto gain = hn::Mul(re, hn::Set(kWide, factor.real()));
        z = {hn::Mul(z.re, gain), hn::Mul(z.im, gain)};
      } else {
        const Complex<double> line{re, hn::Mul(radial[part], hn::LoadU(kWide, lines[1] + l))};
        z = times(z, turn_add(line, factor.imag(), line * factor.real()));
      }
      store_wide(z.re, out->re.line + l, how);
      store_wide(z.im, out->im.line + l, how);
    }
    ++in;
    ++out;
  }
}

template <class T>
void by_formula(const Gains<T>& gains, const Point<T>* in, Point<T>* out, Write how) {
  gains.real ? apply_gains<true>(gains, in, out, how) : apply_gains<false>(gains, in, out, how);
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
