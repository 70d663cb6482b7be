// A client throws between start and finish, and goes on with another run.
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "comm/communicator.hpp"
#include "comm/wait.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

class Unwinding : public testing::TestWithParam<Compress> {};
INSTANTIATE_TEST_SUITE_P(, Unwinding, testing::Values(Compress::off, Compress::always));

TEST_P(Unwinding, TheNextRunGetsNothingOfTheLast) {
  // MPI sends the small blocks at once, and the large ones only on request.
  for (const std::int64_t depth : {4, 600}) {
    const Slabs slabs({28, 28, depth});
    std::vector<double> from(volume(slabs.from.extent));
    std::vector<double> to(volume(slabs.to.extent));
    std::optional<Plan<double>> left_over;
    for (int shot = 0; shot < 8; ++shot) {
      Exchanger exchanger(MPI_COMM_WORLD, {.compress = GetParam()});
      auto plan = exchanger.plan<double>(slabs.layout);
      std::ranges::fill(from, shot);
      if (shot % 2 == 1) {
        plan.exchange(from, to);
        EXPECT_EQ(to, std::vector<double>(to.size(), shot));
        continue;
      }
      if (shot == 2 && rank_in() == 0) continue;
      plan.start(from, to);
      for (int i = 0; i < shot * (rank_in() % 2); ++i) comm::run_hooks();
      if (shot == 4) left_over = std::move(plan);
    }
  }
}

TEST_P(Unwinding, MpiDoesNotTouchArraysThatAreGone) {
  const Slabs slabs({28, 28, 600});
  for (int shot = 0; shot < 4; ++shot) {
    Exchanger exchanger(MPI_COMM_WORLD, {.compress = GetParam()});
    std::vector<double> to(volume(slabs.to.extent));
    {
      auto plan = exchanger.plan<double>(slabs.layout);
      const auto from = wave<double>(slabs.from, shot);
      plan.start(from, to);
      for (int i = 0; i < 1 + shot; ++i) comm::run_hooks();
    }
    std::ranges::fill(to, 7);
    for (int i = 0; i < 20; ++i) MPI_Barrier(MPI_COMM_WORLD);
    EXPECT_EQ(to, std::vector<double>(to.size(), 7));
  }
}

TEST_P(Unwinding, APeerCanFinishWhileOthersOnlyPoll) {
  const Slabs slabs({28, 28, 600});
  const comm::Communicator comm(MPI_COMM_WORLD);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = GetParam()});
  auto plan = exchanger.plan<double>(slabs.layout);
  std::vector<double> to(volume(slabs.to.extent));
  for (int first = 0; first < comm.size(); ++first) {
    const auto from = wave<double>(slabs.from, first);
    plan.start(from, to);
    if (comm.rank() == first) plan.finish();
    comm.barrier();
    if (comm.rank() != first) plan.finish();
    EXPECT_TRUE(to == wave<double>(slabs.to, first));
  }
}

TEST_P(Unwinding, CopiesForAPeerDoNotTouchArraysThatAreGone) {
  const Slabs slabs({28, 28, 600});
  const comm::Communicator comm(MPI_COMM_WORLD);
  std::vector<double> to(volume(slabs.to.extent));
  {
    Exchanger exchanger(MPI_COMM_WORLD, {.compress = GetParam()});
    auto plan = exchanger.plan<double>(slabs.layout);
    const auto from = wave<double>(slabs.from, 0);
    plan.start(from, to);
    if (comm.rank() == 0) plan.finish();
    comm.barrier();
  }
  std::ranges::fill(to, 7);
  for (int i = 0; i < 20; ++i) MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(to, std::vector<double>(to.size(), 7));
}

}  // namespace
}  // namespace sbx::exchange::test
