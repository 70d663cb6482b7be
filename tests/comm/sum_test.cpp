#include "comm/sum.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <cstdint>

namespace sbx::comm {
namespace {

TEST(Sum, GivesEveryRankTheSameTotalEachTime) {
  const Communicator comm(MPI_COMM_WORLD);
  Sum sum(comm);
  sum.wait();
  for (int round = 0; round < 50; ++round) {
    std::array<double, 2> values{1.0 * round * comm.rank(), 0.1 * comm.rank()};
    sum.start(values);
    sum.wait();
    const int pairs = comm.size() * (comm.size() - 1) / 2;
    EXPECT_EQ(values[0], round * pairs);
    const auto bits = std::bit_cast<std::uint64_t>(values[1]);
    EXPECT_EQ(comm.all_reduce(bits, MPI_BOR), bits);
  }
}

TEST(Sum, MovesInOtherWaits) {
  const Communicator comm(MPI_COMM_WORLD);
  Sum sum(comm);
  std::array values{1.0};
  sum.start(values);
  if (comm.rank() != 0) sum.wait();
  comm.barrier();
  sum.wait();
  EXPECT_EQ(values[0], comm.size());
}

}  // namespace
}  // namespace sbx::comm
