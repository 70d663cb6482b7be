#include "exchange/transport/teams.hpp"

#include <gtest/gtest.h>

#include "comm/machines.hpp"
#include "exchange/exchanger.hpp"
#include "exchange/layout/agreement.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

/// Over all ranks, or 0 if the blocks go directly.
double parcels_for(const Index3& grid, Payload payload = Payload::raw) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  const auto routes = plan_relay(comm, {comm.rank(), comm::machine_of_each_rank(comm)},
                                 agree_on(comm, Slabs(grid).layout, 4).layout, 4, payload);
  return routes ? sum_over_ranks(routes->across.send.size()) : 0;
}

TEST(Teams, CombineOnlySmallBlocks) {
  // Three machines, of one team each.
  EXPECT_EQ(parcels_for({56, 56, 50}), 3 * 2);
  EXPECT_EQ(parcels_for({56, 56, 5000}), 0);
}

TEST(Teams, CombineLargerBlocksThatShrinkAmongManyMachines) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  const Layout layout = agree_on(comm, Slabs({56, 56, 4000}).layout, 4).layout;
  const auto combines = [&](int machines, Payload payload) {
    Placement placement{comm.rank(), {}};
    for (int rank = 0; rank < comm.size(); ++rank) placement.machines.push_back(rank % machines);
    return plan_relay(comm, placement, layout, 4, payload).has_value();
  };
  EXPECT_TRUE(combines(16, Payload::compressed));
  EXPECT_FALSE(combines(16, Payload::raw));
  EXPECT_FALSE(combines(14, Payload::compressed));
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

TEST(Teams, DeliverEveryStepWithSomeRanksEmpty) { deliver_every_step({25, 27, 10}); }

TEST(Teams, DeliverEveryStepInSeveralRounds) { deliver_every_step({56, 56, 950}); }

TEST(Teams, DeliverEveryStepWithTwoTeamsOnAMachine) {
  setenv("SBX_COMBINE", "1", 1);
  EXPECT_EQ(parcels_for({56, 56, 1900}), 6 * 4);
  deliver_every_step({56, 56, 1900});
  unsetenv("SBX_COMBINE");
}

}  // namespace
}  // namespace sbx::exchange::test
