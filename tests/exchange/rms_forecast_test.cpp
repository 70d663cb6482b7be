#include "exchange/coding/rms_forecast.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

namespace sbx::exchange {
namespace {

struct Score {
  int forecasts = 0;
  int too_high = 0;
  double lowest_share = 1;
};

constexpr int kSteps = 20'000;

Score score(const std::function<double(int)>& rms_at) {
  Score result;
  RmsForecast forecast;
  for (int step = 0; step < kSteps; ++step) {
    const double rms = rms_at(step);
    if (const auto next = forecast.next()) {
      ++result.forecasts;
      result.too_high += *next > rms ? 1 : 0;
      result.lowest_share = std::min(result.lowest_share, *next / rms);
    }
    forecast.note(rms);
  }
  return result;
}

TEST(RmsForecast, FollowsAFieldThatIsSteadyOrFadesOrGrows) {
  std::mt19937 random(1);
  std::normal_distribution scatter(1.0, 1e-3);
  for (const double rate : {0.0, -2e-3, 2e-3}) {
    const auto [forecasts, too_high, lowest_share] =
        score([&](int step) { return std::exp(rate * step) * scatter(random); });
    EXPECT_GT(forecasts, 0.99 * kSteps);
    EXPECT_LE(too_high, 2);
    EXPECT_GT(lowest_share, 0.96);
  }
}

// As while a source fires: the rms changes by up to a tenth in a step, but smoothly.
TEST(RmsForecast, FollowsAFieldThatSwellsAndFalls) {
  const auto [forecasts, too_high, lowest_share] =
      score([](int step) { return std::exp(2.5 * std::sin(0.04 * step)); });
  EXPECT_EQ(forecasts, kSteps - 4);
  EXPECT_EQ(too_high, 0);
  EXPECT_GT(lowest_share, 0.88);
}

TEST(RmsForecast, IsNeverTooHighForAStandingWave) {
  for (const double period : {7.3, 40.0, 333.0, 3000.0}) {
    EXPECT_EQ(score([&](int step) { return std::abs(std::sin(6.28 * step / period)); }).too_high, 0)
        << period;
  }
}

TEST(RmsForecast, GivesNoneForAFieldOfZeros) {
  EXPECT_EQ(score([](int) { return 0.0; }).forecasts, 0);
}

}  // namespace
}  // namespace sbx::exchange
