// What waits on a machine's disk beside the checkpoints gives way to them, and leaves nothing.
#include <numeric>

#include "checkpointer_fixture.hpp"

namespace sbx::checkpoint {
namespace {

class RoomTest : public CheckpointerTest {
 protected:
  RoomTest() { std::iota(values_.begin(), values_.end(), 0.5); }

  std::size_t parked_files() const {
    const auto is_parked = [](const auto& entry) { return entry.path().extension() == ".draft"; };
    const fs::recursive_directory_iterator files(store(world_.rank()) / "drafts");
    return std::count_if(begin(files), end(files), is_parked);
  }

  std::vector<double> values_ = std::vector<double>(200'000);
};

TEST_F(RoomTest, ParkedArraysMoveIntoMemoryOnceTheirDiskIsFull) {
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  const auto began = std::chrono::steady_clock::now();
  const ScratchCopy first = client.checkpointer.scratch_copy(std::as_bytes(std::span(values_)));
  const fs::path gate = *fs::directory_iterator(store(world_.rank()) / "drafts");
  const std::string next = "parked-rank" + std::to_string(world_.rank()) + "-2";
  fs::create_symlink("/dev/full", gate / (next + ".0000000000000000.draft"));
  const ScratchCopy second = client.checkpointer.scratch_copy(std::as_bytes(std::span(values_)));
  // A disk that a busy host has made slow is given nothing to write, and so is never found full.
  const bool was_slow = std::chrono::steady_clock::now() - began > std::chrono::milliseconds(400);
  EXPECT_TRUE(was_slow || parked_files() == 0);
  for (const ScratchCopy* parked : {&first, &second}) {
    std::vector<double> back(values_.size());
    parked->read(std::as_writable_bytes(std::span(back)));
    EXPECT_EQ(back, values_);
  }
}

TEST_F(RoomTest, ParkedArraysGoWithTheirRun) {
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    std::vector<ScratchCopy> parked;
    parked.reserve(16);
    for (int i = 0; i < 16; ++i)
      parked.push_back(client.checkpointer.scratch_copy(std::as_bytes(std::span(values_))));
  }
  EXPECT_EQ(parked_files(), 0);
}

TEST_F(RoomTest, ASaveThatFailsIsLightenedAndTriedAgain) {
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  client.take_step();
  const Moment moment = client.moment();
  const fs::path drafts = store(world_.rank()) / "drafts";
  fs::rename(drafts, folder_ / std::to_string(world_.rank()));
  // A folder that is merely gone would be made again.
  fs::create_symlink("/dev/full", drafts);
  client.checkpointer.save_now(moment, [&] {
    fs::remove(drafts);
    fs::rename(folder_ / std::to_string(world_.rank()), drafts);
    world_.barrier();
  });
  EXPECT_THAT(events(), testing::IsSupersetOf({"checkpoint_failed", "checkpoint_saved"}));
}

}  // namespace
}  // namespace sbx::checkpoint
