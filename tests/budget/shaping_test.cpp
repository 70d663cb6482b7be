#include "budget/shaping.hpp"

#include <gtest/gtest.h>

#include <complex>
#include <vector>

namespace sbx::budget {
namespace {

/// Modes of equal energy that turn by angles from `low` to `high` in a step.
std::vector<std::complex<double>> modes(double low, double high) {
  std::vector<std::complex<double>> turns;
  for (int i = 0; i <= 100; ++i) turns.push_back(std::polar(1.0, low + (high - low) * i / 100));
  return turns;
}

double harm_of(const std::vector<std::complex<double>>& turns, double t0, double t1) {
  double sum = 0;
  for (const auto z : turns) sum += std::norm(z * z + t0 * z + t1);
  return sum / static_cast<double>(turns.size());
}

Shaping shaping_for(const std::vector<std::complex<double>>& turns, std::int64_t steps) {
  Differences energies{};
  for (const auto z : turns) {
    for (int order = 0; order < 3; ++order)
      energies.at(order) += std::pow(std::norm(z - 1.0), order);
  }
  return best_shaping(energies, steps);
}

TEST(Shaping, KnowsItsHarmAndNoOtherTapsDoMuchBetter) {
  for (const auto& turns : {modes(0, 0.3), modes(0.5, 0.6), modes(0, 2), modes(2, 3)}) {
    const auto [taps, harm] = shaping_for(turns, 50'000);
    EXPECT_NEAR(harm, harm_of(turns, taps[0], taps[1]), 1e-12);
    for (const double step0 : {-0.1, 0.0, 0.1}) {
      for (const double step1 : {-0.1, 0.0, 0.1}) {
        EXPECT_GT(harm_of(turns, taps[0] + step0, taps[1] + step1), harm - 1e-3);
      }
    }
  }
  EXPECT_LT(shaping_for(modes(0.5, 0.6), 50'000).harm, 0.002);
}

TEST(Shaping, GainsNothingWhereAllFrequenciesHarmAlike) {
  EXPECT_GT(shaping_for(modes(0, 3.14), 50'000).harm, 0.99);
  EXPECT_EQ(best_shaping({1, 9, 81}, 50'000).harm, 1) << "no step that keeps the energy does that";
}

}  // namespace
}  // namespace sbx::budget
