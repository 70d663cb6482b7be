#include "exchange/coding/time_budget.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <string>

namespace sbx::exchange {
namespace {

using codec::Effort;
using Kind = TimeBudget::Kind;

/// Runs ten chunks that take `transform_s` each, or a quarter of that packed. Returns their levels.
std::string exchange(TimeBudget& budget, double budget_s, Kind kind, double transform_s) {
  budget.begin(budget_s, kind, 1000);
  std::string levels;
  for (int chunk = 0; chunk < 10; ++chunk) {
    const auto effort = budget.afford(Effort::full);
    levels += !effort ? 'r' : effort == Effort::quick ? 'p' : 't';
    budget.record(effort, 100, !effort ? 0 : transform_s / (effort == Effort::quick ? 4 : 1));
  }
  return levels;
}

TEST(TimeBudget, ZeroSendsAllRawAndInfinityNone) {
  TimeBudget budget;
  EXPECT_EQ(exchange(budget, 0, Kind::stated, 1), "rrrrrrrrrr");
  EXPECT_EQ(exchange(budget, INFINITY, Kind::stated, 1e9), "tttttttttt");
}

TEST(TimeBudget, TheCheaperLevelComesBeforeRaw) {
  TimeBudget budget;
  EXPECT_EQ(exchange(budget, 5.1, Kind::stated, 1), "tppppppptt");
  TimeBudget tighter;
  EXPECT_EQ(exchange(tighter, 2.1, Kind::stated, 1), "tprrrrrppp");
}

TEST(TimeBudget, BreakEvenIgnoresAHiccupButNotASlowRank) {
  TimeBudget budget;
  for (const double transform_s : {1, 1, 1, 100, 1, 1}) {
    EXPECT_EQ(exchange(budget, 20, Kind::break_even, transform_s), "tttttttttt");
  }
  for (int slow = 0; slow < 4; ++slow) exchange(budget, 20, Kind::break_even, 4);
  EXPECT_EQ(exchange(budget, 20, Kind::break_even, 4), "pppppppttt");
}

TEST(TimeBudget, PredictionPicksUpAgainOnceTheRankIsFast) {
  TimeBudget budget;
  for (int slow = 0; slow < 4; ++slow) exchange(budget, 20, Kind::break_even, 100);
  EXPECT_EQ(exchange(budget, 20, Kind::break_even, 100), "rrrrrrrrrr");
  for (int fast = 0; fast < 30; ++fast) exchange(budget, 20, Kind::break_even, 1);
  EXPECT_EQ(exchange(budget, 20, Kind::break_even, 1), "tttttttttt");
}

}  // namespace
}  // namespace sbx::exchange
