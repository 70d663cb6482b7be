#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/error.hpp"
#include "tree_passes.hpp"

namespace {

/// Whether MPI's broadcasts get one bit flipped.
bool damages_greetings = false;
/// So does this rank's share of a reduction in the background.
int spoiler = -1;
/// So does each message of sbx's own collectives from this rank that has so many bytes or more.
int sender = -1;
int least_bytes = 1;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Isend(const void* data, int count, MPI_Datatype type, int peer, int tag,
                         MPI_Comm comm, MPI_Request* request) {
  static std::deque<std::vector<std::byte>> damaged;
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  if (rank == sender && sbx::test::is_collectives_tag(tag) && count >= least_bytes) {
    const auto* bytes = static_cast<const std::byte*>(data);
    damaged.emplace_back(bytes, bytes + count)[least_bytes - 1] ^=
        static_cast<std::byte>(1 << peer);
    data = damaged.back().data();
  }
  return PMPI_Isend(data, count, type, peer, tag, comm, request);
}

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Ibcast(void* data, int count, MPI_Datatype type, int root, MPI_Comm comm,
                          MPI_Request* request) {
  if (damages_greetings) *static_cast<std::byte*>(data) ^= std::byte{1};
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

template <class Work>
bool halts(const Work& work) try {
  work();
  return false;
} catch (const Error& error) {
  return error.exit() == Exit::halted;
}

TEST(Broadcast, ThatFailsAsRanksFirstMeetSuspectsTheirVersions) {
  MPI_Comm alone = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_SELF, &alone);
  damages_greetings = true;
  EXPECT_THAT([&] { const Communicator comm(alone); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("same version of sbx")));
  damages_greetings = false;
  MPI_Comm_free(&alone);
}

// In its header, in a short text and in a long one.
TEST(Broadcast, ThatIsDamagedThrowsOnAllThatGetIt) {
  const Communicator comm(MPI_COMM_WORLD);
  EXPECT_EQ(comm.broadcast(comm.rank() == 1 ? "ledger" : "", 1), "ledger");
  sender = 1;
  for (const auto& [bytes, damaged] : {std::pair{9, 7}, {1237, 1000}, {100'000, 5000}}) {
    least_bytes = damaged;
    const std::string text(bytes, 'x');
    EXPECT_EQ(halts([&] { std::ignore = comm.broadcast(text, 1); }), comm.rank() != 1);
  }
  sender = -1;
}

TEST(Reduction, ThatIsDamagedOnOneRankThrowsOnAll) {
  const Communicator comm(MPI_COMM_WORLD);
  double value = 1;
  for (spoiler = comm.size() - 1; spoiler >= 0; --spoiler)
    EXPECT_THROW(Request(comm.start_all_reduce(std::span(&value, 1), MPI_SUM)).wait(), Error);
  least_bytes = 1;
  // The root sends only the total, so its own is right.
  for (sender = comm.size() - 1; sender >= 0; --sender) {
    const bool is_right = sender == 0 && comm.rank() == 0;
    EXPECT_EQ(halts([&] { EXPECT_EQ(comm.all_reduce(1.0, MPI_SUM), 4); }), !is_right);
    EXPECT_EQ(halts([&] { EXPECT_EQ(comm.all_gather(comm.rank())[0], 0); }), !is_right);
  }
}

TEST(Reduction, GivesEachOfManyValues) {
  const Communicator comm(MPI_COMM_WORLD);
  std::vector<int> values(1'000'003);
  for (int i = 0; i < std::ssize(values); ++i) values[i] = i - 7 * comm.rank();
  comm.start_all_reduce(std::span(values), MPI_MIN).wait();
  for (int i = 0; i < std::ssize(values); ++i) ASSERT_EQ(values[i], i - 7 * (comm.size() - 1));
  EXPECT_EQ(comm.all_reduce<std::int64_t>(-2, MPI_SUM), -2 * comm.size());
  EXPECT_TRUE(std::isnan(comm.all_reduce<double>(comm.rank() == 1 ? NAN : 1, MPI_MAX)));
}

}  // namespace
}  // namespace sbx::comm
