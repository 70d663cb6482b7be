// A periodic convolution along a line, `out[i] = sum(taps[(i - j) mod n] * in[j])`.
// All of this folder uses only the arithmetic that IEEE 754 fixes, so every CPU finds the same
// bits.
#pragma once

#include <complex>
#include <cstdint>
#include <span>
#include <vector>

namespace sbx::codec {

/// `exp(2 pi i turns / whole)`.
std::complex<double> unit_root(std::int64_t turns, std::int64_t whole);

/// The taps on a line of `n` that multiply wavenumber `k` by `symbol[k]`, for `k` from 0 to `n /
/// 2`, and `-k` by its conjugate. A real symbol gives exactly symmetric taps.
std::vector<double> taps_of(std::span<const std::complex<double>> symbol, std::int64_t n);

/// What `in[j]` adds to `out[i]`. Any indices will do.
inline double circulant(std::span<const double> taps, std::int64_t i, std::int64_t j) {
  const auto lag = (i - j) % std::ssize(taps);
  return taps[lag < 0 ? lag + std::ssize(taps) : lag];
}

/// The sum of the taps' magnitudes, which no wavenumber's gain exceeds.
double norm_of(std::span<const double> taps);

}  // namespace sbx::codec
