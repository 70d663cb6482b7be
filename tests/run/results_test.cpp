// What a run stores between its steps is in the right checkpoint, and stays readable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "membrane.hpp"
#include "starts.hpp"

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
  explicit Counter(const Folder& folder, std::int64_t every_steps = 10)
      : run(MPI_COMM_WORLD,
            {.steps = kSteps,
             .checkpoint = {.folder = folder.path, .fingerprint = "n", .every_steps = every_steps},
             .progress = nullptr}) {
    run.protect(field("count", count));
    solver = untested(run, [this](std::int64_t n) { count[0] = static_cast<double>(n + 1); });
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

  Index3 grid{3, 1, 1};
  Box box{{world_rank(), 0, 0}, {1, 1, 1}};
  std::array<double, 1> count{};
  sbx::Run run;
  Solver solver;
};

TEST(AfterStep, TheFirstKeepOfAStartIsInTheCheckpointOfItsStep) {
  const Folder folder;
  {
    Counter counter(folder);
    counter.solver.after_step = [&](std::int64_t n) {
      if (n == 10) counter.keep("first", 7);
    };
    crash_after(13, counter.run, counter.solver);
  }
  Counter counter(folder);
  counter.solver.before_steps = [&](std::int64_t) { EXPECT_EQ(counter.recall("first"), 7); };
  EXPECT_EQ(restore_only(counter.run, counter.solver), 10);
}

TEST(AfterStep, AStopWaitsForTheKeepOfItsStep) {
  const Folder folder;
  {
    Counter counter(folder, 1000);
    counter.solver.after_step = [&](std::int64_t n) {
      if (n == 1) std::raise(SIGTERM);
      counter.keep("last", counter.count[0]);
    };
    EXPECT_THAT([&] { counter.run.solve(counter.solver); }, exits_with(Exit::run_again));
  }
  Counter counter(folder, 1000);
  counter.solver.before_steps = [&](std::int64_t n) { EXPECT_EQ(counter.recall("last"), n); };
  EXPECT_GT(restore_only(counter.run, counter.solver), 0);
}

TEST(AfterStep, AReadLosesNoLaterResultAndNoFrameThatIsReadAgain) {
  const Folder folder;
  {
    Counter counter(folder);
    auto frames = counter.series();
    counter.solver.before_steps = [&](std::int64_t) {
      counter.keep("model", 3);
      frames.append(0, counter.count);
    };
    counter.solver.after_step = [&](std::int64_t n) {
      std::array<double, 1> last{};
      frames.read(n - 1, last);
      frames.erase(0, n - 1);
      frames.append(n, counter.count);
      counter.keep("scaled", counter.recall("model") * counter.count[0]);
    };
    crash_after(12, counter.run, counter.solver);
  }
  Counter counter(folder);
  auto frames = counter.series();
  counter.solver.before_steps = [&](std::int64_t) {
    EXPECT_EQ(counter.recall("scaled"), 30);
    ASSERT_THAT(frames.steps(), ElementsAre(10));
    std::array<double, 1> frame{};
    frames.read(10, frame);
    EXPECT_EQ(frame[0], 10);
  };
  EXPECT_EQ(restore_only(counter.run, counter.solver), 10);
}

TEST(AfterStep, AnUpdateIsMadeOnceInEachStep) {
  const Folder folder;
  for (const std::int64_t last : {15, 25}) {
    Counter counter(folder);
    counter.solver.before_steps = [&](std::int64_t n) {
      if (n == 0) counter.keep("sum", 0);
    };
    counter.solver.after_step = [&](std::int64_t n) {
      counter.keep("sum", counter.recall("sum") + 1);
      EXPECT_EQ(counter.recall("sum"), n);
    };
    EXPECT_EQ(crash_after(last, counter.run, counter.solver), last == 15 ? 0 : 10);
  }
}

TEST(AfterStep, WaitingForResultsSkipsNoSave) {
  const Folder folder;
  Counter counter(folder, 1);
  counter.solver.after_step = [&](std::int64_t) { await_saves(counter.run); };
  solve_to(6, counter.run, counter.solver);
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
  counter.solver.after_step = [&](std::int64_t n) {
    if (n == 3) counter.keep("image", 5);
    if (n < 5) return;
    EXPECT_EQ(counter.recall("image"), 5);
    const auto copies = world_rank() == 0 ? old_copies(folder) : std::vector<fs::path>();
    for (std::size_t i = 0; i < std::min(damaged, copies.size()); ++i)
      fs::resize_file(copies[i], 9);
  };
  solve_to(5, counter.run, counter.solver);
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
