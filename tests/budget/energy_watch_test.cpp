#include "budget/energy_watch.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace sbx::budget {
namespace {

/// The first step at which the watch is surprised, or 0.
std::int64_t first_surprise(const EnergyWatch::Expectation& expectation,
                            const std::function<double(double)>& energy) {
  EnergyWatch watch(expectation);
  for (std::int64_t step = 10; step <= 5000; step += 10) {
    const auto n = static_cast<double>(step);
    if (watch.note({step, energy(n)}, 1e-10 * n) != EnergyWatch::Surprise::none) return step;
  }
  return 0;
}

TEST(EnergyWatch, HoldsAClosedBoxToItsEnergy) {
  const EnergyWatch::Expectation closed{.conserves = true, .driven = false, .precision = 1e-16};
  EXPECT_EQ(first_surprise(closed, [](double n) { return 1 + 1e-10 * n + 1e-6 * std::sin(n); }), 0);
  EXPECT_EQ(first_surprise(closed, [](double n) { return n < 1000 ? 1 : 0.999; }), 1000);
  EXPECT_GT(first_surprise(closed, [](double n) { return 1 + 1e-7 * n; }), 0);
}

TEST(EnergyWatch, LetsAnAbsorbingBoxWobbleButNotGrow) {
  const EnergyWatch::Expectation open{.driven = false};
  EXPECT_EQ(first_surprise(open, [](double n) { return std::exp(-n / 99) * (4 + std::sin(n)); }),
            0);
  EXPECT_NEAR(first_surprise(open, [](double n) { return std::cosh((n - 1000) / 500); }), 1660, 10);
}

TEST(EnergyWatch, WaitsForTheSourcesToEnd) {
  for (const bool conserves : {false, true}) {
    EXPECT_EQ(first_surprise({.conserves = conserves}, [](double n) { return n; }), 0);
    const auto two_shots = [](double n) { return std::min(n, 200.0) + (n >= 900 ? 500 : 0); };
    EXPECT_EQ(first_surprise({.conserves = conserves}, two_shots), 900);
  }
}

TEST(EnergyWatch, HoldsADrivenBoxToItsNetInput) {
  for (const double missing : {0.0, 0.01}) {
    EnergyWatch watch({});
    bool surprised = false;
    for (std::int64_t step = 10; step <= 1000; step += 10) {
      const auto n = static_cast<double>(step);
      const Reading reading{step, n + 1e-5 * std::sin(n), 10 * (1 - missing)};
      surprised |= watch.note(reading, 1e-9 * n * n) == EnergyWatch::Surprise::imbalance;
    }
    EXPECT_EQ(surprised, missing > 0);
  }
}

}  // namespace
}  // namespace sbx::budget
