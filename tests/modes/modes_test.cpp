#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>

#include "base/checksum.hpp"
#include "codec/modes/edge_modes.hpp"

namespace sbx::codec {
namespace {

using std::numbers::pi;

std::vector<double> derivative_taps(std::int64_t n, bool second) {
  std::vector<std::complex<double>> symbol;
  for (std::int64_t i = 0; i <= n / 2; ++i) {
    const double k = 2 * pi * static_cast<double>(i) / static_cast<double>(n);
    const auto shift = unit_root(i, 2 * n);
    symbol.emplace_back(second ? -k * k : -k * shift.imag(), second ? 0 : k * shift.real());
  }
  return taps_of(symbol, n);
}

/// The longest part of any column that lies outside the modes.
double worst_rest(const Modes& modes, const Columns& columns) {
  double worst = 0;
  std::vector<double> rest(columns.size);
  for (std::int64_t column = 0; column < columns.count; ++column) {
    columns.fill(column, rest);
    for (std::int64_t m = 0; m < modes.count(); ++m) {
      const double share = dot(modes[m], rest);
      for (std::int64_t i = 0; i < modes.size; ++i) rest[i] -= share * modes[m][i];
    }
    worst = std::max(worst, std::sqrt(dot(rest, rest)));
  }
  return worst;
}

void expect_orthonormal_and_mirrored(const Modes& modes) {
  for (std::int64_t a = 0; a < modes.count(); ++a) {
    for (std::int64_t b = 0; b <= a; ++b) ASSERT_NEAR(dot(modes[a], modes[b]), a == b, 1e-14);
    for (std::int64_t i = 0; i < modes.size; ++i) {
      ASSERT_EQ(modes[a][i], (a % 2 == 0 ? 1 : -1) * modes[a][modes.size - 1 - i]);
    }
  }
}

TEST(Taps, RootsAreRightToRoundOff) {
  for (const std::int64_t whole : {1, 2, 7, 360, 6301}) {
    for (auto turns = -whole; turns <= 2 * whole; ++turns) {
      const auto exact = std::polar(1.0L, 2 * std::numbers::pi_v<long double> * turns / whole);
      ASSERT_LT(std::abs(std::complex<long double>(unit_root(turns, whole)) - exact), 3e-16);
    }
  }
}

TEST(Taps, DifferentiateASine) {
  for (const std::int64_t n : {16, 17}) {
    const double k = 2 * pi * 3 / static_cast<double>(n);
    for (const bool second : {false, true}) {
      const auto taps = derivative_taps(n, second);
      double at_2 = 0;
      for (int j = 0; j < n; ++j) at_2 += circulant(taps, 2, j) * std::sin(k * j);
      EXPECT_NEAR(at_2, second ? -k * k * std::sin(2 * k) : k * std::cos(2.5 * k), 1e-14);
    }
  }
}

TEST(EdgeModes, AreAsManyAsADenseDecompositionFinds) {
  // By NumPy's SVD. Taking even and odd modes in turn may add one.
  const std::array<std::array<int, 4>, 3> cases{
      {{256, 32, 13, 16}, {384, 96, 16, 20}, {6300, 630, 21, 27}}};
  for (const auto [n, size, coarse, fine] : cases) {
    const auto taps = derivative_taps(n, true);
    EXPECT_NEAR(edge_modes(taps, size, 1e-7).count(), coarse + 0.5, 0.5);
    EXPECT_NEAR(edge_modes(taps, size, 1e-9).count(), fine + 0.5, 0.5);
  }
}

TEST(EdgeModes, HoldTheCouplingInBothDirections) {
  for (const auto [n, size] :
       {std::array{2, 1}, {9, 9}, {40, 3}, {163, 41}, {300, 297}, {512, 64}}) {
    for (const bool second : {false, true}) {
      for (const double cut : {1e-6, 1e-14}) {
        auto taps = derivative_taps(n, second);
        const auto modes = edge_modes(taps, size, cut);
        expect_orthonormal_and_mirrored(modes);
        EXPECT_LE(modes.count(), 36);
        for (int direction = 0; direction < 2; ++direction) {
          EXPECT_LE(worst_rest(modes, coupling(taps, {0, size}, {size, n - size})),
                    1.5 * cut * norm_of(taps));
          std::reverse(taps.begin() + 1, taps.end());
        }
      }
    }
  }
}

TEST(EdgeModes, ServeAnyTapsAndCanBeCompleted) {
  std::mt19937 random(1);
  std::vector<double> noise(50);
  for (double& tap : noise) tap = std::normal_distribution()(random);
  const std::vector family{noise, derivative_taps(50, true)};
  EXPECT_EQ(edge_modes(family, 11, 1e-9).count(), 11);
  const auto whole = edge_modes(derivative_taps(200, true), 47, 1e-5, 47);
  EXPECT_EQ(whole.count(), 47);
  expect_orthonormal_and_mirrored(whole);
  EXPECT_EQ(edge_modes(std::vector<double>(20), 5, 1e-9).count(), 0);
}

TEST(EdgeModes, HaveTheSameBitsInEveryBuild) {
  const auto modes = edge_modes(derivative_taps(163, false), 41, 1e-9);
  EXPECT_EQ(base::checksum(std::as_bytes(std::span(modes.vectors))), 10009424274695533632U);
}

}  // namespace
}  // namespace sbx::codec
