// The inner loops of the transforms.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "spectral/lines/bundle.hpp"

namespace sbx::spectral {

/// A larger prime factor is cheaper as a convolution than as a dense product.
inline constexpr int kMaxRadix = 37;

/// One decimation in frequency: butterflies of `radix` points that lie `span` apart.
template <class T>
struct Pass {
  int radix = 0;
  std::int64_t span = 0;
  std::vector<ComplexConstant<T>> twiddles;  ///< By point of the span, and then by leg from 1.
  /// `exp(2 pi i p q / r)` by `q` and `p`, from 1 to half of `r`, the radix's odd part. For radix 8
  /// it is `exp(i pi / 4)`.
  std::vector<ComplexConstant<T>> roots;
  /// Only in the last pass: the first wavenumber of each butterfly, which puts the result in order.
  std::vector<std::int32_t> wavenumbers;
};

enum class Direction : std::uint8_t { forward, backward };

/// `in` and `out` may be the same, except in a last pass of several butterflies.
template <class T>
void run_pass(const Pass<T>& pass, Direction direction, std::int64_t points, const Point<T>* in,
              Point<T>* out);

/// `out[i] = in[i] factors[i]`.
template <class T>
void multiply(std::span<const ComplexConstant<T>> factors, const Point<T>* in, Point<T>* out);

/// Turns the spectrum of `half` complex points into that of the real values which they hold, or
/// back. With `a = points[k]` and `b = conj(points[half - k])`, `a` and `b` become
/// `weight (a + b) ± twiddles[k] (a - b)`.
template <class T>
void untangle(std::span<const ComplexConstant<T>> twiddles, T weight, std::int64_t half,
              Point<T>* points);

}  // namespace sbx::spectral
