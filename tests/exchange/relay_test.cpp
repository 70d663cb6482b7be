#include <gtest/gtest.h>

#include "exchange/exchanger.hpp"
#include "exchange/layout/agreement.hpp"
#include "exchange/transport/routes.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

std::optional<RelayRoutes> routes_for(const Index3& grid, const Options& options = {}) {
  const Context context(MPI_COMM_WORLD, options);
  return plan_relay(context, agree_on(context.comm, Slabs(grid).layout, 4).layout, 4);
}

/// Pairs of gateways over all ranks, or 0 if raw blocks go directly.
double parcels_for(const Index3& grid) {
  const auto routes = routes_for(grid);
  return routes && routes->takes_raw ? sum_over_ranks(routes->across.send.size()) : 0;
}

TEST(Relay, TakesOnlySmallRawBlocks) {
  // Three machines, of two teams each.
  EXPECT_EQ(parcels_for({56, 56, 50}), 6 * 4);
  EXPECT_EQ(parcels_for({56, 56, 5000}), 0);
}

TEST(Relay, TakesLargerBlocksWhileTheyShrink) {
  EXPECT_TRUE(routes_for({56, 56, 5000}));
  EXPECT_FALSE(routes_for({56, 56, 5000}, {.compress = Compress::off}));
  EXPECT_FALSE(routes_for({56, 56, 50000}));
}

void deliver_every_step(const Index3& grid) {
  const Slabs slabs(grid);
  ASSERT_GT(parcels_for(grid), 0);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto plan = exchanger.plan<float>(slabs.layout);
  std::vector<float> to(volume(slabs.to.extent));
  for (int step = 0; step < 20; ++step) {
    plan.exchange(wave<float>(slabs.from, step), to);
    ASSERT_TRUE(to == wave<float>(slabs.to, step));
    exchanger.adapt();
  }
  exchanger.finish();
}

TEST(Relay, DeliverEveryStepWithSomeRanksEmpty) { deliver_every_step({25, 27, 10}); }

TEST(Relay, DeliverEveryStepInSeveralParcels) { deliver_every_step({56, 56, 950}); }

TEST(Relay, DeliverEveryStepWithFramesLargerThanAMessage) {
  setenv("SBX_COMBINE", "1", 1);
  EXPECT_EQ(parcels_for({56, 56, 3500}), 6 * 4);
  deliver_every_step({56, 56, 3500});
  unsetenv("SBX_COMBINE");
}

}  // namespace
}  // namespace sbx::exchange::test
