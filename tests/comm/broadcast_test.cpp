#include <gtest/gtest.h>

#include <string>

#include "comm/communicator.hpp"
#include "sbx/error.hpp"

namespace {

/// Broadcasts of this size get one bit flipped.
constexpr int kDoomedBytes = 1237;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Ibcast(void* data, int count, MPI_Datatype type, int root, MPI_Comm comm,
                          MPI_Request* request) {
  if (count == kDoomedBytes) *static_cast<std::byte*>(data) ^= std::byte{1};
  return PMPI_Ibcast(data, count, type, root, comm, request);
}

namespace sbx::comm {
namespace {

TEST(Broadcast, ThatIsDamagedThrows) {
  const Communicator comm(MPI_COMM_WORLD);
  EXPECT_EQ(comm.broadcast(comm.rank() == 1 ? "ledger" : "", 1), "ledger");
  EXPECT_THROW(std::ignore = comm.broadcast(std::string(kDoomedBytes, 'x'), 1), Error);
}

}  // namespace
}  // namespace sbx::comm
