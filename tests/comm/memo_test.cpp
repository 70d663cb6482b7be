#include "comm/memo.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace sbx::comm {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe)
// A machine that was idle may hold an older result under the same key, as of a link's timing.
TEST(Memo, GivesAllRanksOneResultWhateverTheirMachinesKeep) {
  const Communicator comm(MPI_COMM_WORLD);
  std::string folder = std::filesystem::temp_directory_path() / "sbx-memo-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  int takes = 0;
  const auto recall = [&](const std::string& machine, bool may_recall) {
    setenv("SBX_JOB_ROLL", (folder + "/" + machine).c_str(), 1);
    const auto take = [&] { return std::vector(300'000, static_cast<std::byte>(++takes)); };
    const auto bytes = recall_or_take(comm, "test", comm.rank(), take, may_recall);
    EXPECT_EQ(bytes, std::vector(300'000, bytes.at(0)));
    return static_cast<int>(bytes[0]);
  };
  EXPECT_EQ(recall("idle", true), 1);
  EXPECT_EQ(recall("active", false), 2);
  EXPECT_EQ(recall(comm.rank() >= 2 ? "idle" : "active", true), 2);
  for (int rank = 0; rank < comm.size(); ++rank) {
    EXPECT_EQ(recall(comm.rank() == rank ? "spare" : "active", true), 2);
    // Only the spare is left, which has kept what it got.
    EXPECT_EQ(recall(comm.rank() == rank ? "spare" : "empty" + std::to_string(rank), true), 2);
  }
  EXPECT_EQ(takes, 2);
  unsetenv("SBX_JOB_ROLL");
  std::filesystem::remove_all(folder);
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace sbx::comm
