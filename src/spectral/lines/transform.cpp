#include "spectral/lines/transform.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/assert.hpp"

namespace sbx::spectral {
namespace {

/// `exp(2 pi i turns / whole)`.
std::complex<double> root(std::int64_t turns, std::int64_t whole) {
  const auto angle = 2 * std::numbers::pi_v<long double> * (turns % whole) / whole;
  return {static_cast<double>(std::cos(angle)), static_cast<double>(std::sin(angle))};
}

/// The fewest passes that the butterflies allow. The last has no twiddles, so it is the largest.
std::vector<int> radices(std::int64_t n) {
  int twos = std::countr_zero(static_cast<std::uint64_t>(n));
  n >>= twos;
  std::vector<int> all;
  for (int prime = 3; prime <= kMaxRadix; prime += 2) {
    for (; n % prime == 0; n /= prime) {
      const int joined = std::min(twos, prime == 3 ? 2 : prime == 5 ? 1 : 0);
      all.push_back(prime << joined);
      twos -= joined;
    }
  }
  for (int taken = 0; twos > 0; twos -= taken) {
    taken = twos == 4 ? 2 : std::min(twos, 3);
    all.push_back(1 << taken);
  }
  std::ranges::sort(all);
  return n == 1 ? all : std::vector<int>{};
}

template <class T>
Pass<T> make_pass(int radix, std::int64_t span) {
  Pass<T> pass{radix, span, {}, {}, {}};
  for (std::int64_t j = 0; j < span; ++j) {
    for (int leg = 1; leg < radix; ++leg) pass.twiddles.emplace_back(root(-j * leg, span * radix));
  }
  const int odd = radix / (radix & -radix);
  for (int q = 1; 2 * q < odd; ++q) {
    for (std::int64_t p = 1; 2 * p < odd; ++p) pass.roots.emplace_back(root(p * q, odd));
  }
  if (radix == 8) pass.roots.emplace_back(root(1, 8));
  return pass;
}

template <class T>
std::vector<Pass<T>> make_passes(std::int64_t n) {
  std::vector<Pass<T>> passes;
  // Each pass leaves its digit of the wavenumber as the slowest index of what it works on.
  std::vector<std::int32_t> wavenumbers{0};
  auto span = n;
  for (const int radix : radices(n)) {
    const auto weight = static_cast<std::int32_t>(n / span);
    passes.push_back(make_pass<T>(radix, span /= radix));
    if (span == 1) passes.back().wavenumbers = wavenumbers;
    for (const auto first : std::exchange(wavenumbers, {})) {
      for (int digit = 0; digit < radix; ++digit) wavenumbers.push_back(first + digit * weight);
    }
  }
  return passes;
}

}  // namespace

double direct_cost(std::int64_t n) {
  const auto all = radices(n);
  double passes = all.empty() && n > 1 ? HUGE_VAL : 1;
  // A pass of a large prime is a dense product.
  for (const int radix : all) passes += radix % 2 == 0 ? 1 + radix / 8.0 : 0.5 + radix / 3.0;
  return static_cast<double>(n) * passes;
}

std::int64_t quickest_length(std::int64_t least) {
  auto best = least;
  for (auto n = least; n < 2 * least; ++n) {
    if (direct_cost(n) < direct_cost(best)) best = n;
  }
  return best;
}

std::vector<std::complex<double>> transformed(std::span<const std::complex<double>> line,
                                              Direction direction) {
  std::vector<Point<double>> bundle(line.size());
  for (std::size_t i = 0; i < line.size(); ++i) bundle[i] = {{line[i].real()}, {line[i].imag()}};
  Transform<double>(std::ssize(line)).run(direction, bundle.data(), bundle.data());
  std::vector<std::complex<double>> result;
  result.reserve(line.size());
  for (const auto& [re, im] : bundle) result.emplace_back(re.line[0], im.line[0]);
  return result;
}

template <class T>
Transform<T>::Transform(std::int64_t n) : n_(n) {
  SBX_ASSERT(n > 0);
  const auto length = std::isfinite(direct_cost(n)) ? n : quickest_length(2 * n - 1);
  passes_ = make_passes<T>(length);
  scratch_.resize(length);
  if (length == n) return;

  // j k = (j^2 + k^2 - (k - j)^2) / 2.
  std::vector<std::complex<double>> taps(length);
  for (std::int64_t j = 0; j < n; ++j) {
    chirp_.emplace_back(root(-j * j, 2 * n));
    taps[j] = taps[(length - j) % length] = root(j * j, 2 * n) / static_cast<double>(length);
  }
  for (const auto gain : transformed(taps, Direction::forward)) chirp_spectrum_.emplace_back(gain);
  padded_.resize(length);
}

template <class T>
void Transform<T>::run_passes(Direction direction, const Point<T>* in, Point<T>* out) {
  if (passes_.empty()) *out = *in;
  for (const auto& pass : passes_) {
    auto* to = pass.span == 1 ? out : scratch_.data();
    run_pass(pass, direction, std::ssize(scratch_), in, to);
    in = to;
  }
}

template <class T>
void Transform<T>::run(Direction direction, const Point<T>* in, Point<T>* out) {
  if (chirp_.empty()) return run_passes(direction, in, out);
  auto* padded = padded_.data();
  multiply<T>(chirp_, in, padded);
  std::fill(padded_.begin() + n_, padded_.end(), Point<T>{});
  run_passes(Direction::forward, padded, padded);
  multiply<T>(chirp_spectrum_, padded, padded);
  run_passes(Direction::backward, padded, padded);
  multiply<T>(chirp_, padded, out);
  if (direction == Direction::backward) std::reverse(out + 1, out + n_);
}

template <class T>
RealTransform<T>::RealTransform(std::int64_t n)
    : n_(n), complex_(n % 2 == 0 ? n / 2 : n), whole_(n % 2 == 0 ? 0 : n) {
  for (std::int64_t k = 0; n % 2 == 0 && 4 * k <= n; ++k) {
    const auto twiddle = std::complex(0.0, -1.0) * root(-k, n);
    forward_twiddles_.emplace_back(twiddle / 2.0);
    backward_twiddles_.emplace_back(std::conj(twiddle));
  }
}

template <class T>
void RealTransform<T>::forward(Point<T>* bundle) {
  if (n_ % 2 == 0) {
    complex_.forward(bundle, bundle);
    bundle[n_ / 2] = bundle[0];
    return untangle<T>(forward_twiddles_, 0.5, n_ / 2, bundle);
  }
  for (std::int64_t i = 0; i < n_; ++i) whole_[i] = {as_lanes(bundle)[i], {}};
  complex_.forward(whole_.data(), whole_.data());
  std::copy_n(whole_.begin(), wavenumbers(), bundle);
}

template <class T>
void RealTransform<T>::backward(Point<T>* bundle) {
  bundle[0].im = {};
  if (n_ % 2 == 0) {
    bundle[n_ / 2].im = {};
    untangle<T>(backward_twiddles_, 1, n_ / 2, bundle);
    return complex_.backward(bundle, bundle);
  }
  // The negative wavenumbers would add as much to the real parts as the positive ones.
  for (T& value : bundle[0].re.line) value /= 2;
  std::fill(std::copy_n(bundle, wavenumbers(), whole_.begin()), whole_.end(), Point<T>{});
  complex_.backward(whole_.data(), whole_.data());
  for (std::int64_t i = 0; i < n_; ++i) {
    std::ranges::transform(whole_[i].re.line, as_lanes(bundle)[i].line, [](T x) { return 2 * x; });
  }
}

template class Transform<float>;
template class Transform<double>;
template class RealTransform<float>;
template class RealTransform<double>;

}  // namespace sbx::spectral
