#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <string>
#include <utility>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/error.hpp"

namespace {

/// Broadcasts of this size get one bit flipped.
int doomed_bytes = 1237;
/// So does this rank's share of a reduction.
int spoiler = -1;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Ibcast(void* data, int count, MPI_Datatype type, int root, MPI_Comm comm,
                          MPI_Request* request) {
  if (count == doomed_bytes) *static_cast<std::byte*>(data) ^= std::byte{1};
  return PMPI_Ibcast(data, count, type, root, comm, request);
}

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Iallreduce(const void* from, void* data, int count, MPI_Datatype type, MPI_Op op,
                              MPI_Comm comm, MPI_Request* request) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  if (rank == spoiler) *static_cast<std::byte*>(data) ^= std::byte{1};
  return PMPI_Iallreduce(from, data, count, type, op, comm, request);
}

namespace sbx::comm {
namespace {

// Its header has a count and a checksum, where a rank of version 0.3 sends only the count.
TEST(Broadcast, ThatFailsAsRanksFirstMeetSuspectsTheirVersions) {
  const int usual = std::exchange(doomed_bytes, 2 * sizeof(std::uint64_t));
  EXPECT_THAT([] { const Communicator comm(MPI_COMM_SELF); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("same version of sbx")));
  doomed_bytes = usual;
}

TEST(Broadcast, ThatIsDamagedThrows) {
  const Communicator comm(MPI_COMM_WORLD);
  EXPECT_EQ(comm.broadcast(comm.rank() == 1 ? "ledger" : "", 1), "ledger");
  EXPECT_THROW(std::ignore = comm.broadcast(std::string(doomed_bytes, 'x'), 1), Error);
}

TEST(Reduction, ThatIsDamagedOnOneRankThrowsOnAll) {
  const Communicator comm(MPI_COMM_WORLD);
  for (spoiler = comm.size() - 1; spoiler >= 0; --spoiler) {
    EXPECT_THROW(std::ignore = comm.all_reduce(1.0, MPI_SUM), Error);
    EXPECT_THROW(std::ignore = comm.all_gather(comm.rank()), Error);
  }
}

TEST(Reduction, GivesEachOfManyValues) {
  const Communicator comm(MPI_COMM_WORLD);
  std::vector<int> values(100'003);
  for (int i = 0; i < std::ssize(values); ++i) values[i] = i - 7 * comm.rank();
  comm.start_all_reduce(std::span(values), MPI_MIN).wait();
  for (int i = 0; i < std::ssize(values); ++i) ASSERT_EQ(values[i], i - 7 * (comm.size() - 1));
  EXPECT_EQ(comm.all_reduce<std::int64_t>(-2, MPI_SUM), -2 * comm.size());
  EXPECT_TRUE(std::isnan(comm.all_reduce<double>(comm.rank() == 1 ? NAN : 1, MPI_MAX)));
}

}  // namespace
}  // namespace sbx::comm
