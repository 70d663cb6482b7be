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

TEST(Lanes, ShareNoTagWithACollectiveOrABorrower) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  const int next = (comm.rank() + 1) % comm.size();
  const int last = (comm.rank() + comm.size() - 1) % comm.size();
  std::vector<int> lanes(kLanes);
  std::iota(lanes.begin(), lanes.end(), 0);
  std::vector<comm::Request> requests;
  requests.reserve(kLanes);
  for (const int& lane : lanes)
    requests.push_back(comm.send(std::as_bytes(std::span(&lane, 1)), next, direct_tag(lane)));
  for (int turn = 0; turn < 256; ++turn) ASSERT_EQ(comm.all_reduce(turn, MPI_MAX), turn);
  for (int borrower = 0; borrower < 10; ++borrower)
    ASSERT_EQ(comm::Communicator::borrow(comm.get()).all_reduce(1, MPI_SUM), comm.size());
  for (const int lane : lanes)
    ASSERT_EQ(comm.receive_all<int>(last, direct_tag(lane)).second, std::vector{lane});
  for (comm::Request& request : requests) request.wait();
}

}  // namespace
}  // namespace sbx::exchange
