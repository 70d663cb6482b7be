// The passes of a complex FFT, with a line of its own in each lane.
#if defined(SBX_FFT_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_FFT_INL
#undef SBX_FFT_INL
#else
#define SBX_FFT_INL
#endif

#include "codec/block/lanes-inl.hpp"
#include "codec/block/transform/cosines.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

template <class W>
struct Complex {
  // A constructor that the compiler writes would not be compiled for this target.
  HWY_INLINE Complex() {}  // NOLINT(modernize-use-equals-default)
  HWY_INLINE Complex(Vector<W> real, Vector<W> imaginary) : re(real), im(imaginary) {}

  Vector<W> re;
  Vector<W> im;

  HWY_INLINE Complex operator+(Complex b) const { return {re + b.re, im + b.im}; }
  HWY_INLINE Complex operator-(Complex b) const { return {re - b.re, im - b.im}; }
  [[nodiscard]] HWY_INLINE Complex plus_i(Complex b) const { return {re - b.im, im + b.re}; }
  [[nodiscard]] HWY_INLINE Complex minus_i(Complex b) const { return {re + b.im, im - b.re}; }
  [[nodiscard]] HWY_INLINE Complex times(W a) const { return {re * all(a), im * all(a)}; }
  [[nodiscard]] HWY_INLINE Complex plus(W a, Complex b) const {
    return {fused(all(a), b.re, re), fused(all(a), b.im, im)};
  }
  [[nodiscard]] HWY_INLINE Complex minus(W a, Complex b) const {
    return {fused<-1>(all(a), b.re, re), fused<-1>(all(a), b.im, im)};
  }
  /// Divides by the root of unity that `root` points to.
  [[nodiscard]] HWY_INLINE Complex turned_back(const W* root) const {
    return {fused(all(root[1]), im, all(root[0]) * re),
            fused<-1>(all(root[1]), re, all(root[0]) * im)};
  }
};

/// Two real lines of vectors, as one complex line.
template <class W>
struct LinePair {
  W* re;
  W* im;
  std::ptrdiff_t stride;

  [[nodiscard]] HWY_INLINE Complex<W> get(std::ptrdiff_t at) const {
    return {load(re + at * stride), load(im + at * stride)};
  }
  HWY_INLINE void put(std::ptrdiff_t at, Complex<W> value) const {
    store(value.re, re + at * stride);
    store(value.im, im + at * stride);
  }
  [[nodiscard]] LinePair swapped() const { return {im, re, stride}; }
};

/// The DFT of `kSize` points, in place. `roots` are those of its odd part.
template <int kSize, class W>
HWY_INLINE void butterfly(Complex<W> (&x)[kSize], const W* roots, W root_of_half) {
  constexpr int kEven = kSize & -kSize;
  constexpr int kOdd = kSize / kEven;
  if constexpr (kSize == 2) {
    const auto difference = x[0] - x[1];
    x[0] = x[0] + x[1];
    x[1] = difference;
  } else if constexpr (kOdd == 1) {
    constexpr int kPart = kSize / 2;
    Complex<W> even[kPart];
    Complex<W> odd[kPart];
    SBX_UNROLL for (int j = 0; j < kPart; ++j) {
      even[j] = x[2 * j];
      odd[j] = x[2 * j + 1];
    }
    butterfly(even, roots, root_of_half);
    butterfly(odd, roots, root_of_half);
    SBX_UNROLL for (int k = 0; k < kPart; ++k) {
      const int eighths = 8 * k / kSize;
      const auto turned = eighths % 2 == 0 ? odd[k] : odd[k].minus_i(odd[k]).times(root_of_half);
      x[k] = eighths < 2 ? even[k] + turned : even[k].minus_i(turned);
      x[k + kPart] = eighths < 2 ? even[k] - turned : even[k].plus_i(turned);
    }
  } else if constexpr (kEven == 1) {
    constexpr int kPairs = kSize / 2;
    const auto first = x[0];
    Complex<W> sums[kPairs];
    Complex<W> differences[kPairs];
    SBX_UNROLL for (int j = 0; j < kPairs; ++j) {
      sums[j] = x[j + 1] + x[kSize - 1 - j];
      differences[j] = x[j + 1] - x[kSize - 1 - j];
      x[0] = x[0] + sums[j];
    }
    SBX_UNROLL for (int k = 1; k <= kPairs; ++k) {
      auto even = first.plus(roots[2 * k], sums[0]);
      auto odd = differences[0].times(roots[2 * k + 1]);
      SBX_UNROLL for (int j = 1; j < kPairs; ++j) {
        const W* root = roots + 2 * ((j + 1) * k % kSize);
        even = even.plus(root[0], sums[j]);
        odd = odd.plus(root[1], differences[j]);
      }
      x[k] = even.minus_i(odd);
      x[kSize - k] = even.plus_i(odd);
    }
  } else {
    // Coprime sizes need no twiddles between them (Good and Thomas).
    Complex<W> rows[kOdd][kEven];
    SBX_UNROLL for (int a = 0; a < kOdd; ++a) {
      SBX_UNROLL for (int b = 0; b < kEven; ++b) rows[a][b] = x[(kEven * a + kOdd * b) % kSize];
      butterfly(rows[a], roots, root_of_half);
    }
    SBX_UNROLL for (int b = 0; b < kEven; ++b) {
      Complex<W> column[kOdd];
      SBX_UNROLL for (int a = 0; a < kOdd; ++a) column[a] = rows[a][b];
      butterfly(column, roots, root_of_half);
      SBX_UNROLL for (int k = b; k < kSize; k += kEven) x[k] = column[k % kOdd];
    }
  }
}

/// One end of a pass: a line, and the places in it of each butterfly's points in turn.
template <class W>
struct Ends {
  LinePair<W> line;
  const int* places;
};

template <int kRadix, class W>
void unrolled_pass(const Cosines::Pass& pass, const W* constants, const Ends<W>& in,
                   const Ends<W>& out) {
  const auto from = in;
  const auto to = out;
  const W* roots = constants + pass.first_root;
  const W* twiddles = constants + pass.first_twiddle;
  const std::ptrdiff_t twiddled = pass.twiddled;
  for (std::ptrdiff_t at = 0, j = 0, end = std::ssize(pass.places); at < end; at += kRadix) {
    Complex<W> x[kRadix];
    SBX_UNROLL for (int q = 0; q < kRadix; ++q) x[q] = from.line.get(from.places[at + q]);
    butterfly(x, roots, constants[Cosines::kRootOfHalf]);
    if (j > 0) {
      const W* own = twiddles + 2 * (kRadix - 1) * (j - 1);
      SBX_UNROLL for (int p = 1; p < kRadix; ++p) x[p] = x[p].turned_back(own + 2 * (p - 1));
    }
    SBX_UNROLL for (int p = 0; p < kRadix; ++p) to.line.put(to.places[at + p], x[p]);
    if (++j == twiddled) j = 0;
  }
}

/// The odd butterfly as loops. It finds two wavenumbers at a time, to hide the sums' latency.
template <class W>
void odd_pass(const Cosines::Pass& pass, const W* constants, const Ends<W>& in,
              const Ends<W>& out) {
  const auto from = in;
  const auto to = out;
  const std::ptrdiff_t radix = pass.radix;
  const std::ptrdiff_t pairs = radix / 2;
  const W* roots = constants + pass.first_root;
  Complex<W> folded[kLongestLine / 2][2];
  for (std::ptrdiff_t at = 0, end = std::ssize(pass.places); at < end; at += radix) {
    const std::ptrdiff_t j = at / radix % pass.twiddled;
    const W* twiddles = constants + pass.first_twiddle + 2 * (radix - 1) * (j - 1);
    const auto put = [&](std::ptrdiff_t k, Complex<W> value) HWY_ATTR {
      to.line.put(to.places[at + k], j > 0 ? value.turned_back(twiddles + 2 * (k - 1)) : value);
    };
    const auto first = from.line.get(from.places[at]);
    auto total = first;
    for (std::ptrdiff_t q = 0; q < pairs; ++q) {
      const auto low = from.line.get(from.places[at + q + 1]);
      const auto high = from.line.get(from.places[at + radix - 1 - q]);
      folded[q][0] = low + high;
      folded[q][1] = low - high;
      total = total + (low + high);
    }
    to.line.put(to.places[at], total);
    for (std::ptrdiff_t k = 1; k <= pairs; k += 2) {
      const Complex<W> zero{all(W{}), all(W{})};
      Complex<W> even[2]{first, first};
      Complex<W> odd[2]{zero, zero};
      std::ptrdiff_t turns[2]{};
      for (std::ptrdiff_t q = 0; q < pairs; ++q) {
        SBX_UNROLL for (int n = 0; n < 2; ++n) {
          turns[n] += k + n;
          turns[n] = std::min<std::size_t>(turns[n], turns[n] - radix);
          even[n] = even[n].plus(roots[2 * turns[n]], folded[q][0]);
          odd[n] = odd[n].plus(roots[2 * turns[n] + 1], folded[q][1]);
        }
      }
      SBX_UNROLL for (int n = 0; n < 2; ++n) {
        if (k + n > pairs) break;
        put(k + n, even[n].minus_i(odd[n]));
        put(radix - k - n, even[n].plus_i(odd[n]));
      }
    }
  }
}

template <class W>
HWY_INLINE void run_pass(const Cosines::Pass& pass, const W* constants, const Ends<W>& in,
                         const Ends<W>& out) {
  static constexpr std::array<decltype(&odd_pass<W>), kLargestUnrolledRadix> kByRadix{
      unrolled_pass<2, W>,  unrolled_pass<3, W>,  unrolled_pass<4, W>,  unrolled_pass<5, W>,
      unrolled_pass<6, W>,  unrolled_pass<7, W>,  unrolled_pass<8, W>,  unrolled_pass<9, W>,
      unrolled_pass<10, W>, unrolled_pass<11, W>, unrolled_pass<12, W>, odd_pass<W>};
  kByRadix[std::min(pass.radix, kLargestUnrolledRadix + 1) - 2](pass, constants, in, out);
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
