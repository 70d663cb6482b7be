// What a loop on end_step stores between its steps is in the right checkpoint, and stays readable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "membrane.hpp"

namespace sbx::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::int64_t kSteps = 40;

auto exits_with(Exit exit) { return testing::Throws<Error>(testing::Property(&Error::exit, exit)); }

/// Its state is the number of steps done.
struct Counter {
  using Hook = std::function<void()>;

  explicit Counter(const Folder& folder, std::int64_t every_steps = 10)
      : run(MPI_COMM_WORLD,
            {.steps = kSteps,
             .checkpoint = {.folder = folder.path, .fingerprint = "n", .every_steps = every_steps},
             .progress = nullptr}) {
    run.protect(field("count", count));
    n = run.restore();
  }

  Field<double> field(const std::string& name, std::span<double> values) const {
    return {.name = name, .values = values, .grid = grid, .box = box, .norm = Norm::lossless};
  }
  Series<double> series() { return {run, {.name = "frames", .grid = grid, .box = box}}; }
  void keep(const std::string& name, double value) { run.keep(field(name, {&value, 1})); }
  double recall(const std::string& name) {
    double value = 0;
    run.recall(field(name, {&value, 1}));
    return value;
  }

  void step() {
    count[0] = static_cast<double>(++n);
    run.end_step();
  }
  void step_to(std::int64_t last) {
    while (n < last) step();
  }
  /// Repeats a loop's body, and asks for a stop after the first.
  void stop_in(const Hook& body) const {
    const auto loop = [&] {
      body();
      std::raise(SIGTERM);
      while (n < kSteps) body();
    };
    EXPECT_THAT(loop, exits_with(Exit::run_again));
  }

  Index3 grid{3, 1, 1};
  Box box{{world_rank(), 0, 0}, {1, 1, 1}};
  std::array<double, 1> count{};
  sbx::Run run;
  std::int64_t n = 0;
};

TEST(AfterEndStep, TheFirstKeepOfAStartIsInTheCheckpointOfItsStep) {
  const Folder folder;
  {
    Counter counter(folder);
    counter.step_to(10);
    counter.keep("first", 7);
    counter.step_to(13);
  }
  Counter counter(folder);
  EXPECT_EQ(counter.n, 10);
  EXPECT_EQ(counter.recall("first"), 7);
}

TEST(AfterEndStep, AStopWaitsForTheFirstKeep) {
  const Folder folder;
  {
    Counter counter(folder, 1000);
    counter.stop_in([&] {
      const bool is_saved = counter.run.wants_energy() && counter.n > 0;
      counter.step();
      if (is_saved) counter.keep("first", counter.count[0]);
    });
  }
  Counter counter(folder, 1000);
  EXPECT_GT(counter.n, 0);
  EXPECT_EQ(counter.recall("first"), counter.n);
}

TEST(AfterEndStep, AReadLosesNoLaterResultAndNoFrameThatIsReadAgain) {
  const Folder folder;
  {
    Counter counter(folder);
    auto frames = counter.series();
    counter.keep("model", 3);
    frames.append(0, counter.count);
    while (counter.n < 12) {
      counter.step();
      std::array<double, 1> last{};
      frames.read(counter.n - 1, last);
      frames.erase(0, counter.n - 1);
      frames.append(counter.n, counter.count);
      counter.keep("scaled", counter.recall("model") * counter.count[0]);
    }
  }
  Counter counter(folder);
  auto frames = counter.series();
  EXPECT_EQ(counter.recall("scaled"), 30);
  ASSERT_THAT(frames.steps(), ElementsAre(9, 10));
  for (const std::int64_t step : frames.steps()) {
    std::array<double, 1> frame{};
    frames.read(step, frame);
    EXPECT_EQ(frame[0], step);
  }
}

TEST(AfterEndStep, AnUpdateAtTheTopOfTheLoopIsMadeOnceInEachStep) {
  const Folder folder;
  for (const std::int64_t last : {15, 25}) {
    Counter counter(folder);
    if (counter.n == 0) counter.keep("sum", 0);
    while (counter.n < last) {
      counter.keep("sum", counter.recall("sum") + 1);
      counter.step();
    }
    EXPECT_EQ(counter.recall("sum"), last);
  }
}

TEST(AfterEndStep, AnUpdateThatCouldBelongToEitherStepIsRefused) {
  const Folder folder;
  Counter counter(folder);
  counter.keep("sum", 0);
  counter.step_to(10);
  EXPECT_THAT([&] { counter.keep("sum", counter.recall("sum") + 1); },
              ThrowsMessage<Error>(HasSubstr("just before end_step")));
}

TEST(AfterEndStep, WaitingForResultsSkipsNoSave) {
  const Folder folder;
  Counter counter(folder, 1);
  for (int step = 1; step <= 6; ++step) {
    counter.step();
    // This waits for the saves that have begun, as a long step would.
    EXPECT_THAT([&] { counter.recall("nothing"); }, exits_with(Exit::bad_input));
  }
  counter.run.finish();
  EXPECT_EQ(counter.run.statistics().checkpoints_saved, 7);
}

/// The copies of rank 1's piece of what was stored at step 3.
std::vector<fs::path> old_copies(const Folder& folder) {
  std::vector<fs::path> copies;
  for (const auto& file : fs::recursive_directory_iterator(folder.path)) {
    if (file.path().string().ends_with("-step3-rank1.piece")) copies.push_back(file);
  }
  return copies;
}

/// Keeps an array, damages that many of its three copies, and ends the run with no other save.
void finish_after_rot(const Folder& folder, std::size_t damaged) {
  Counter counter(folder, 1000);
  counter.step_to(3);
  counter.keep("image", 5);
  counter.step_to(5);
  EXPECT_EQ(counter.recall("image"), 5);
  const auto copies = world_rank() == 0 ? old_copies(folder) : std::vector<fs::path>();
  for (std::size_t i = 0; i < std::min(damaged, copies.size()); ++i) fs::resize_file(copies[i], 9);
  counter.run.finish();
}

TEST(Rot, TheEndOfARunMendsIt) {
  const Folder folder;
  finish_after_rot(folder, 2);
  EXPECT_EQ(old_copies(folder).size(), 3);
  for (const auto& copy : old_copies(folder)) EXPECT_GT(fs::file_size(copy), 9) << copy;
}

TEST(Rot, OfAllCopiesFailsTheRun) {
  const Folder folder;
  EXPECT_THAT([&] { finish_after_rot(folder, 3); },
              ThrowsMessage<Error>(HasSubstr("image, stored at step 3, has no good copy")));
}

}  // namespace
}  // namespace sbx::test
