#include <gtest/gtest.h>

#include "machines.hpp"
#include "seating/load_meter.hpp"
#include "seating/speed_test.hpp"

namespace sbx::seating {
namespace {

/// It works from tick `from` to `to` of each hundred.
Waits rank_on(int core, int from, int to) {
  Waits waits{.first = 65'000, .end = 67'000, .work_s = 1};
  waits.cores[core] = true;
  for (auto tick = waits.first; tick < waits.end; ++tick)
    waits.at[tick % Waits::kTicks] = tick % 100 < from || tick % 100 >= to;
  return waits;
}

TEST(BusyShare, CountsASharedCoreOnce) {
  EXPECT_DOUBLE_EQ(busy_share({{rank_on(3, 0, 40), rank_on(3, 20, 50)}}).seconds, 0.5);
}

TEST(BusyShare, IsTheBusiestRanksWhereEachHasACore) {
  EXPECT_DOUBLE_EQ(busy_share({{rank_on(3, 0, 40), rank_on(4, 20, 50)}}).seconds, 0.4);
}

TEST(SpeedTest, KeepsLastingDifferencesAndDropsThoseOfChance) {
  for (const double lasting : {0.0, kSpread}) {
    std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
    std::vector<double> rounds;
    const auto machines = unequal_machines(random, 128, lasting);
    for (const Cost& cost : machines) {
      for (int round = 0; round < 4; ++round) rounds.push_back(cost.seconds * chance(random, 0.15));
    }
    const auto found = lasting_values(rounds, 4);
    for (std::size_t m = 0; m < found.size(); ++m)
      EXPECT_NEAR(found[m] / machines[m].seconds, 1, lasting > 0 ? 0.3 : 0.06);
  }
}

}  // namespace
}  // namespace sbx::seating
