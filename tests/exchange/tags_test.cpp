#include "exchange/transport/tags.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "exchange/exchanger.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

TEST(Lanes, OneThatAnyRankStillUsesIsPassedOver) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  EXPECT_EQ(free_lane(comm, kLanes, std::vector{comm.rank()}), comm.size());
  std::vector<int> all(comm.rank() == 0 ? kLanes : 0);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_THROW(free_lane(comm, kLanes, all), Error);
}

TEST(Lanes, AreUsedAgainWhilePlansComeAndGo) {
  Exchanger exchanger(MPI_COMM_SELF, {});
  const Block value{.extent = {1, 1, 1}, .stride = {1, 1, 1}};
  for (int made = 0; made < kLanes + 2; ++made) {
    ASSERT_NO_THROW(exchanger.plan<float>({{value}, {value}}));
  }
}

}  // namespace
}  // namespace sbx::exchange
