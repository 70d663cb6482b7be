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

TEST_F(RoomTest, AParkedArrayMovesIntoMemoryOnceItsDiskFailsACopy) {
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  const Parked parked = client.checkpointer.park(std::as_bytes(std::span(values_)));
  on_root([&] { fs::rename(store(0) / kCheckpointsFolder, store(0) / "away"); });
  client.run_to(10);
  EXPECT_TRUE(world_.rank() > 0 || parked_files() == 0);
  std::vector<double> back(values_.size());
  parked.read(std::as_writable_bytes(std::span(back)));
  EXPECT_EQ(back, values_);
}

TEST_F(RoomTest, ParkedArraysGoWithTheirRun) {
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    std::vector<Parked> parked;
    parked.reserve(16);
    for (int i = 0; i < 16; ++i)
      parked.push_back(client.checkpointer.park(std::as_bytes(std::span(values_))));
    client.run_to(1);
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
  client.checkpointer.save_now(moment, [&] {
    fs::rename(folder_ / std::to_string(world_.rank()), drafts);
    world_.barrier();
  });
  EXPECT_THAT(events(), testing::IsSupersetOf({"checkpoint_failed", "checkpoint_saved"}));
}

}  // namespace
}  // namespace sbx::checkpoint
