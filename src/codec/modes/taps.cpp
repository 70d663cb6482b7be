#include "codec/modes/taps.hpp"

#include <cmath>
#include <numbers>

#include "base/assert.hpp"

namespace sbx::codec {
namespace {

/// `1 - x^2 / (first (first + 1)) * (1 - ...)`: the cosine from 1, and `sin(x) / x` from 2.
double alternating_series(double x, int first) {
  double sum = 1;
  for (int k = first + 18; k >= first; k -= 2) sum = 1 - sum * (x * x) / (k * (k + 1));
  return sum;
}

}  // namespace

std::complex<double> unit_root(std::int64_t turns, std::int64_t whole) {
  // Integers take out the nearest quarter turn, which leaves at most an eighth.
  turns = (turns % whole + whole) % whole;
  const auto quarters = (8 * turns + whole) / (2 * whole);
  const double x = std::numbers::pi / 2 * static_cast<double>(4 * turns - quarters * whole) /
                   static_cast<double>(whole);
  std::complex root(alternating_series(x, 1), x * alternating_series(x, 2));
  for (int i = 0; i < quarters; ++i) root = {-root.imag(), root.real()};
  return root;
}

std::vector<double> taps_of(std::span<const std::complex<double>> symbol, std::int64_t n) {
  SBX_ASSERT(std::ssize(symbol) == n / 2 + 1);
  std::vector<std::complex<double>> roots(n);
  for (std::int64_t j = 0; j < n; ++j) roots[j] = unit_root(j, n);
  std::vector<double> taps(n);
  for (std::int64_t j = 0; 2 * j <= n; ++j) {
    double even = symbol[0].real() / 2;
    double odd = 0;
    for (std::int64_t k = 1, turns = j; 2 * k < n; ++k, turns += turns + j < n ? j : j - n) {
      even += symbol[k].real() * roots[turns].real();
      odd += symbol[k].imag() * roots[turns].imag();
    }
    if (n % 2 == 0) even += symbol[n / 2].real() / (j % 2 == 0 ? 2 : -2);
    taps[(n - j) % n] = 2 * (even + odd) / static_cast<double>(n);
    taps[j] = 2 * (even - odd) / static_cast<double>(n);
  }
  return taps;
}

double norm_of(std::span<const double> taps) {
  double sum = 0;
  for (const double tap : taps) sum += std::abs(tap);
  return sum;
}

}  // namespace sbx::codec
