#include "comm/sum.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "sbx/error.hpp"

namespace {

/// Messages to this rank lose a bit.
int victim = -1;

}  // namespace

extern "C" int MPI_Isend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
                         MPI_Comm comm, MPI_Request* request) {
  if (dest != victim) return PMPI_Isend(buf, count, datatype, dest, tag, comm, request);
  static std::vector<char> damaged;
  damaged.assign(static_cast<const char*>(buf), static_cast<const char*>(buf) + count);
  damaged[0] ^= 1;
  return PMPI_Isend(damaged.data(), count, datatype, dest, tag, comm, request);
}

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

TEST(Sum, FindsTheLargestOfTheLastValues) {
  const Communicator comm(MPI_COMM_WORLD);
  Sum sum(comm);
  std::array<double, 3> values{1, 1.0 * comm.rank(), -1.0 * comm.rank()};
  sum.start(values, 2);
  sum.wait();
  EXPECT_THAT(values, testing::ElementsAre(comm.size(), comm.size() - 1, 0));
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

TEST(Sum, HaltsOnADamagedMessage) {
  const Communicator comm(MPI_COMM_WORLD);
  if (comm.size() == 1) GTEST_SKIP() << "one rank sends nothing";
  Sum sum(comm);
  std::array values{1.0};
  const auto take = [&] {
    sum.start(values);
    sum.wait();
  };
  victim = comm.size() - 1;  // No rank waits for the last one's total.
  if (comm.rank() == victim) {
    EXPECT_THAT(take, testing::ThrowsMessage<Error>(testing::HasSubstr("damaged")));
  } else {
    take();
    EXPECT_EQ(values[0], comm.size());
  }
  victim = -1;
  comm.barrier();
}

}  // namespace
}  // namespace sbx::comm
