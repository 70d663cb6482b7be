#include <gtest/gtest.h>

#include <string>

#include "comm/machines.hpp"
#include "exchange/exchanger.hpp"
#include "exchange/layout/agreement.hpp"
#include "exchange/transport/routes.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

std::optional<RelayRoutes> routes_for(const Index3& grid, const Options& options = {}) {
  const Context context(MPI_COMM_WORLD, options);
  return RelayChoice(context, agree_on(context.comm, Slabs(grid).layout, 4).layout, 4).routes();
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

/// Each rank sends a block of `values` to the rank in its place on each of the next machines.
bool relays_columns(int per_machine, int peers, std::int64_t values) {
  const std::string machine = comm::machine_name();
  setenv("SBX_MACHINE", std::to_string(rank_in() / per_machine).c_str(), 1);
  const Context context(MPI_COMM_WORLD, {});
  setenv("SBX_MACHINE", machine.c_str(), 1);
  const Index3 extent{1, 1, values};
  Layout layout;
  for (int i = 0; i < peers; ++i) {
    const int shift = (i + 1) * per_machine;
    const int to = (rank_in() + shift) % size_of();
    const int from = (rank_in() + size_of() - shift) % size_of();
    layout.send.push_back({to, i * values, extent, dense_strides(extent)});
    layout.receive.push_back({from, i * values, extent, dense_strides(extent)});
  }
  return RelayChoice(context, agree_on(context.comm, layout, 4).layout, 4).routes().has_value();
}

TEST(Relay, LeavesLargerBlocksAloneWhereItWouldSaveFewMessages) {
  EXPECT_FALSE(relays_columns(2, 3, 20000));
  EXPECT_TRUE(relays_columns(2, 3, 1000));
  EXPECT_TRUE(relays_columns(2, 4, 20000));
  EXPECT_TRUE(relays_columns(4, 1, 20000));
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
