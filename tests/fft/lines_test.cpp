#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <cstring>
#include <limits>
#include <numbers>
#include <numeric>
#include <random>

#include "spectral/lines/filter.hpp"
#include "spectral/lines/transform.hpp"
#include "tests/codec/targets.hpp"

namespace sbx::spectral {
namespace {

using Exact = std::complex<long double>;

std::vector<std::int64_t> lengths() {
  std::vector<std::int64_t> all(64);
  std::iota(all.begin(), all.end(), 1);
  all.insert(all.end(), {74, 87, 96, 122, 174, 180, 251, 256, 384});
  return all;
}

template <class T>
std::vector<T> noise(std::int64_t size) {
  std::mt19937 random(1);
  std::vector<T> values(size);
  for (auto& value : values) value = std::normal_distribution<T>()(random);
  return values;
}

std::vector<Exact> plain_transform(const std::vector<Exact>& line, int sign) {
  const auto n = line.size();
  std::vector<Exact> roots(n);
  for (std::size_t j = 0; j < n; ++j)
    roots[j] = std::polar(1.0L, sign * 2 * std::numbers::pi_v<long double> * j / n);
  std::vector<Exact> result(n);
  for (std::size_t k = 0; k < n; ++k) {
    for (std::size_t j = 0; j < n; ++j) result[k] += line[j] * roots[j * k % n];
  }
  return result;
}

/// Sums squares, and gives the error in units of the type's round-off.
template <class T>
struct Error {
  void add(Exact value, Exact exact) {
    error += std::norm(value - exact);
    norm += std::norm(exact);
  }
  [[nodiscard]] double size() const {
    return static_cast<double>(std::sqrt(error / norm) / std::numeric_limits<T>::epsilon());
  }

  long double error = 0;
  long double norm = std::numeric_limits<double>::min();
};

template <class T>
std::vector<Point<T>> random_bundle(std::int64_t points) {
  const auto values = noise<T>(2 * points * kBundleLines<T>);
  std::vector<Point<T>> bundle(points);
  std::memcpy(bundle.data(), values.data(), values.size() * sizeof(T));
  return bundle;
}

template <class T>
std::vector<Exact> line_of(const std::vector<Point<T>>& bundle, std::int64_t line) {
  std::vector<Exact> values;
  values.reserve(bundle.size());
  for (const auto& [re, im] : bundle) values.emplace_back(re.line[line], im.line[line]);
  return values;
}

template <class T>
double transform_error(std::int64_t n) {
  Error<T> error;
  const auto in = random_bundle<T>(n);
  for (const auto direction : {Direction::forward, Direction::backward}) {
    auto out = in;
    Transform<T>(n).run(direction, out.data(), out.data());
    for (const auto line : {std::int64_t{0}, kBundleLines<T> - 1}) {
      const auto exact =
          plain_transform(line_of(in, line), direction == Direction::forward ? -1 : 1);
      const auto got = line_of(out, line);
      for (std::int64_t k = 0; k < n; ++k) error.add(got[k], exact[k]);
    }
  }
  return error.size();
}

template <class T>
double real_transform_error(std::int64_t n) {
  Error<T> error;
  RealTransform<T> transform(n);
  auto bundle = random_bundle<T>(transform.wavenumbers());
  std::vector<Exact> line;
  for (std::int64_t i = 0; i < n; ++i) line.emplace_back(as_lanes(bundle.data())[i].line[5]);
  transform.forward(bundle.data());
  const auto exact = plain_transform(line, -1);
  for (std::size_t k = 0; k < bundle.size(); ++k) error.add(line_of(bundle, 5)[k], exact[k]);
  transform.backward(bundle.data());
  for (std::int64_t i = 0; i < n; ++i)
    error.add(as_lanes(bundle.data())[i].line[5] / static_cast<long double>(n), line[i]);
  return error.size();
}

/// A staggered first derivative.
std::vector<std::complex<double>> gains(std::int64_t n) {
  std::vector<std::complex<double>> all;
  for (std::int64_t i = 0; 2 * i <= n; ++i) {
    const double k = 2 * std::numbers::pi * static_cast<double>(i) / static_cast<double>(n);
    all.push_back(std::complex(0.0, k) * std::polar(1.0, k / 2));
  }
  return all;
}

template <class T>
std::vector<T> filtered(std::vector<T> values, std::int64_t n, bool rows,
                        Write write = Write::replace) {
  const auto count = std::ssize(values) / n;
  Filter<T>::with_gains(gains(n), n)
      .apply({values.data(), values.data(), count, rows ? n : 1, rows ? 1 : count, write});
  return values;
}

template <class T>
double filter_error(std::int64_t n, bool rows) {
  constexpr std::int64_t kCount = 151;
  const auto in = noise<T>(n * kCount);
  const auto out = filtered(in, n, rows);
  const auto symbol = gains(n);
  Error<T> error;
  for (const std::int64_t line : {0, 77, 150}) {
    const auto at = [&](std::int64_t j) { return rows ? line * n + j : j * kCount + line; };
    std::vector<Exact> exact(n);
    for (std::int64_t j = 0; j < n; ++j) exact[j] = in[at(j)] / static_cast<long double>(n);
    exact = plain_transform(exact, -1);
    for (std::int64_t k = 0; k < n; ++k)
      exact[k] *= 2 * k <= n ? symbol[k] : std::conj(symbol[n - k]);
    exact = plain_transform(exact, 1);
    for (std::int64_t j = 0; j < n; ++j) error.add(out[at(j)], exact[j]);
  }
  return error.size();
}

TEST(Lines, MatchPlainSumsOnEveryLengthAndTarget) {
  for (const auto target : codec::targets()) {
    const codec::OnTarget on(target);
    for (const auto n : lengths()) {
      SCOPED_TRACE(n);
      EXPECT_LT(transform_error<float>(n), 3);
      EXPECT_LT(transform_error<double>(n), 3);
      EXPECT_LT(real_transform_error<float>(n), 3);
      EXPECT_LT(real_transform_error<double>(n), 4);
      for (const bool rows : {false, true}) {
        EXPECT_LT(filter_error<float>(n, rows), 3);
        EXPECT_LT(filter_error<double>(n, rows), 6);
      }
    }
  }
}

TEST(Lines, HaveTheSameBitsWhereverTheyLie) {
  constexpr int kCount = 450;
  for (const int n : {48, 53, 174}) {
    const auto in = noise<float>(std::int64_t{n} * kCount);
    const auto together = filtered(in, n, false);
    for (const int line : {0, 17, 449}) {
      std::vector<float> alone(n);
      for (int j = 0; j < n; ++j) alone[j] = in[j * kCount + line];
      alone = filtered(alone, n, true);
      for (int j = 0; j < n; ++j) ASSERT_EQ(alone[j], together[j * kCount + line]);
    }
  }
}

TEST(Lines, CanBeAddedToTheOutput) {
  const auto in = noise<float>(std::int64_t{21} * 30);
  for (const bool rows : {false, true}) {
    const auto plain = filtered(in, 21, rows);
    const auto added = filtered(in, 21, rows, Write::add);
    for (std::size_t i = 0; i < in.size(); ++i) ASSERT_EQ(added[i], in[i] + plain[i]);
  }
}

// Constants that are simply rounded leave about 5e-8.
TEST(Lines, GiveNoWavenumberABiasedGainInFloat) {
  constexpr std::int64_t kCount = 40'000;
  for (const std::int64_t n : {96, 128, 70, 58, 41}) {
    const auto in = noise<float>(n * kCount);
    const auto single = filtered(in, n, false);
    auto exact = filtered(std::vector<double>(in.begin(), in.end()), n, false);
    // The part of the error that follows the answer, at each lag.
    double bias = 0;
    for (std::int64_t lag = 0; lag < n; ++lag) {
      double sum = 0;
      for (std::int64_t i = 0; i < n * kCount; ++i)
        sum += (single[i] - exact[i]) * in[(i + lag * kCount) % (n * kCount)];
      bias += std::pow(sum / static_cast<double>(n * kCount), 2);
    }
    const double rms_gain = std::numbers::pi / std::sqrt(3);
    EXPECT_LT(std::sqrt(bias) / rms_gain, 2e-9) << n;
  }
}

}  // namespace
}  // namespace sbx::spectral
