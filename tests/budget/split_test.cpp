#include "budget/split.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <vector>

namespace sbx::budget {
namespace {

double cost(const Claim& claim, double rms) {
  return claim.sensitivity * claim.coded / claim.values * rms * rms;
}

std::vector<Claim> random_claims(unsigned seed) {
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<> uniform(0.1, 1);
  std::vector<Claim> claims(2 + seed % 5);
  for (auto& claim : claims) {
    claim.sensitivity = std::pow(10, 40 * uniform(random) - 20);
    claim.values = 1e6 * uniform(random);
    claim.coded = claim.values * uniform(random);
  }
  return claims;
}

TEST(Split, SpendsExactlyTheAllowance) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    const auto claims = random_claims(seed);
    double total = 0;
    for (std::size_t i = 0; i < claims.size(); ++i) total += cost(claims[i], unit_noise(claims)[i]);
    EXPECT_NEAR(total, 1, 1e-12);
  }
}

TEST(Split, MovingBudgetBetweenPlansOnlyCostsBits) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    const auto claims = random_claims(seed);
    const auto bits = [&](std::size_t i, double extra) {
      const double share = cost(claims[i], unit_noise(claims)[i]) + extra;
      return -claims[i].coded * std::log2(share) / 2;
    };
    for (const double moved : {-1e-5, 1e-5}) {
      EXPECT_GT(bits(0, moved) + bits(1, -moved), bits(0, 0) + bits(1, 0));
    }
  }
}

TEST(Split, PlansThatStayExactTakeNothing) {
  const std::vector<Claim> claims{{.sensitivity = 1, .values = 9, .coded = 0},
                                  {.sensitivity = 0, .values = 9, .coded = 9},
                                  {.sensitivity = 1, .values = 9, .coded = 9}};
  EXPECT_EQ(unit_noise(claims)[1], 0);
  EXPECT_EQ(unit_noise(claims)[2], 1);
}

}  // namespace
}  // namespace sbx::budget
