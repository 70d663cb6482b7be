// Series in a real run, on real files. Each rank is a machine of its own.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <functional>
#include <numeric>

#include "run/access.hpp"
#include "sbx/job.hpp"
#include "sbx/sbx.hpp"

namespace sbx {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Index3 kGrid{22, 30, 41};
constexpr Box kWhole{.extent = kGrid};

std::vector<float> wave_at(std::int64_t step, const Box& box) {
  std::vector<float> values;
  for (auto i = box.origin[0]; i < box.origin[0] + box.extent[0]; ++i) {
    for (auto j = box.origin[1]; j < box.origin[1] + box.extent[1]; ++j) {
      for (auto k = box.origin[2]; k < box.origin[2] + box.extent[2]; ++k) {
        values.push_back(static_cast<float>(
            std::sin(1e-5 * double(21317 * i + 30713 * j + 41903 * k - 50021 * step))));
      }
    }
  }
  return values;
}

double error_of(const std::vector<float>& values, const std::vector<float>& exact) {
  const auto gap = [](double a, double b) { return (a - b) * (a - b); };
  return std::sqrt(
      std::inner_product(values.begin(), values.end(), exact.begin(), 0.0, std::plus(), gap) /
      std::inner_product(exact.begin(), exact.end(), exact.begin(), 0.0));
}

Box slab_of(MPI_Comm comm, int axis) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  Box box = kWhole;
  box.origin[axis] = kGrid[axis] * rank / size;
  box.extent[axis] = kGrid[axis] * (rank + 1) / size - box.origin[axis];
  return box;
}

/// Between calls it rests in its start task, or in the output task of `step`.
struct Client {
  Client(MPI_Comm comm, const Options& options, SeriesOptions described, int axis = 0)
      : box(described.box = slab_of(comm, axis)),
        run(comm, options),
        series(run, described),
        tasks(run, {.energy = false, .start = true}) {
    run.no_inputs();
    run.no_test_steps();
    go_to(Task::start);
  }

  void go_to(Task task) {
    while (tasks.next() && tasks.task() != task) {
    }
    step = tasks.number();
  }

  void run_to(std::int64_t last) {
    while (step < last) {
      go_to(Task::output);
      series.append(step, wave_at(step, box));
    }
  }

  void finish() {
    run.end_here(Ending::for_now);
    go_to(Task::none);
  }

  double error_at(std::int64_t at) {
    std::vector<float> values(volume(kGrid));
    series.read(at, kWhole, values);
    return error_of(values, wave_at(at, kWhole));
  }

  Box box;
  Run run;
  Series<float> series;
  Tasks tasks;
  std::int64_t step = 0;
};

class SeriesTest : public testing::Test {
 protected:
  void SetUp() override {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    auto pid = static_cast<int>(getpid());
    MPI_Bcast(&pid, 1, MPI_INT, 0, MPI_COMM_WORLD);
    folder_ = fs::temp_directory_path() / ("sbx-series-" + std::to_string(pid));
    options_.steps = 1000;
    options_.progress = nullptr;
    options_.checkpoint = {.folder = folder_, .fingerprint = "series", .every_steps = 50};
    setenv("SBX_HOLDER_WAIT_S", "0.05", 1);
  }

  void TearDown() override {
    on_root([&] { fs::remove_all(folder_); });
  }

  void on_root(const std::function<void()>& work) const {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank_ == 0) work();
    MPI_Barrier(MPI_COMM_WORLD);
  }

  void without_the_last_machine(const std::function<void(MPI_Comm)>& job) const {
    on_root([&] { fs::remove_all(folder_ / "store-machine3"); });
    MPI_Comm three = MPI_COMM_NULL;
    sbx::join_job(MPI_COMM_WORLD, sbx::Teams::independent);
    MPI_Comm_split(MPI_COMM_WORLD, rank_ < 3 ? 0 : MPI_UNDEFINED, 0, &three);
    if (rank_ < 3) job(three);
    if (rank_ < 3) MPI_Comm_free(&three);
  }

  void run_whole(std::int64_t steps) const {
    Client client(MPI_COMM_WORLD, options_, described_);
    client.run_to(steps);
    client.finish();
  }

  std::uintmax_t bytes_of_pieces() const {
    MPI_Barrier(MPI_COMM_WORLD);
    std::uintmax_t total = 0;
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      if (entry.path().extension() == ".piece") total += entry.file_size();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return total;
  }

  int rank_ = 0;
  fs::path folder_;
  Options options_;
  SeriesOptions described_{.name = "wave", .grid = kGrid, .bound = 1e-3};
};

TEST_F(SeriesTest, IsReadBackwardsWithinItsBoundDuringAndAfterTheRun) {
  Client client(MPI_COMM_WORLD, options_, described_);
  client.run_to(70);
  EXPECT_LE(client.error_at(69), 1e-3);
  client.run_to(120);
  client.finish();
  for (std::int64_t step = 120; step > 0; --step) {
    const double error = client.error_at(step);
    EXPECT_TRUE(error > 1e-5 && error <= 1e-3) << step << ": " << error;
  }
  EXPECT_LT(bytes_of_pieces(), 2 * 120 * volume(kGrid) * sizeof(float) / 20);
  EXPECT_THAT([&] { client.error_at(121); }, ThrowsMessage<Error>(HasSubstr("from 1 to 120")));
}

TEST_F(SeriesTest, ARestartOnOtherRanksHasTheFramesOfItsCheckpoint) {
  {
    Client client(MPI_COMM_WORLD, options_, described_);
    client.run_to(80);
    client.error_at(80);
    client.series.erase(1, 50);
  }
  without_the_last_machine([&](MPI_Comm three) {
    Client client(three, options_, described_, 2);
    EXPECT_EQ(client.step, 50);
    EXPECT_EQ(client.series.steps().size(), 50);
    client.run_to(60);
    for (const std::int64_t step : {60, 1, 50, 51}) EXPECT_LE(client.error_at(step), 1e-3);
  });
}

TEST_F(SeriesTest, WithOneCopyALostMachineCostsItsFramesAndNothingElse) {
  described_.copies = 1;
  run_whole(60);
  without_the_last_machine([&](MPI_Comm three) {
    Client client(three, options_, described_);
    EXPECT_EQ(client.step, 60);
    EXPECT_EQ(client.series.steps().size(), 60);
    EXPECT_THAT([&] { client.error_at(7); }, ThrowsMessage<Error>(HasSubstr("lost with every")));
    client.run_to(61);
    EXPECT_LE(client.error_at(61), 1e-3);
  });
}

TEST_F(SeriesTest, ComesBackFromTheArchive) {
  options_.checkpoint.archive = folder_ / "archive";
  run_whole(60);
  MPI_Barrier(MPI_COMM_WORLD);
  fs::remove_all(folder_ / ("store-machine" + std::to_string(rank_)));
  EXPECT_LE(Client(MPI_COMM_WORLD, options_, described_, 1).error_at(7), 1e-3);
}

TEST_F(SeriesTest, WhatIsKeptAfterTheEndReachesTheArchive) {
  options_.checkpoint.archive = folder_ / "archive";
  {
    Client client(MPI_COMM_WORLD, options_, described_);
    client.run_to(60);
    client.finish();
    auto image = wave_at(3, client.box);
    client.run.keep(Field<float>{"image", image, kGrid, client.box});
  }
  MPI_Barrier(MPI_COMM_WORLD);
  fs::remove_all(folder_ / ("store-machine" + std::to_string(rank_)));
  Client client(MPI_COMM_WORLD, options_, described_, 1);
  std::vector<float> image(volume(client.box.extent));
  client.run.recall(Field<float>{"image", image, kGrid, client.box});
  EXPECT_EQ(image, wave_at(3, client.box));
  EXPECT_LE(client.error_at(60), 1e-3);
}

TEST_F(SeriesTest, ErasingFreesTheSpace) {
  Client client(MPI_COMM_WORLD, options_, described_);
  client.run_to(100);
  client.series.erase(3, 99);
  client.series.append(2, wave_at(5, client.box));
  EXPECT_THAT(client.series.steps(), ElementsAre(1, 2, 100));
  EXPECT_GT(client.error_at(2), 1);
  client.finish();
  const auto before = bytes_of_pieces();
  client.series.erase();
  EXPECT_LT(bytes_of_pieces(), before / 50);
}

TEST_F(SeriesTest, LargeFramesGoToDiskBetweenCheckpointsAndEvenWithThoseOff) {
  options_.checkpoint.every_s = 0;
  options_.checkpoint.every_steps = 0;
  described_.bound = 0;
  Client client(MPI_COMM_WORLD, options_, described_);
  client.run_to(700);
  client.error_at(1);
  EXPECT_GT(bytes_of_pieces(), 16 << 20);
  client.finish();

  Reader reader({folder_});
  ASSERT_EQ(reader.arrays().size(), 1);
  EXPECT_EQ(reader.arrays()[0].frames, client.series.steps());
  const Box box{{3, 4, 5}, {15, 1, 9}};
  std::vector<float> values(volume(box.extent));
  for (const std::int64_t step : {700, 1, 333}) {
    reader.read<float>("wave", step, box, values);
    EXPECT_EQ(values, wave_at(step, box));
  }
}

TEST_F(SeriesTest, APointwiseBoundHolds) {
  described_.norm = Norm::absolute;
  Client client(MPI_COMM_WORLD, options_, described_);
  client.run_to(3);
  std::vector<float> values(volume(client.box.extent));
  client.series.read(2, values);
  EXPECT_THAT(values, testing::Pointwise(testing::FloatNear(1e-3F), wave_at(2, client.box)));
}

// The checks of a resumed run take old steps again, on test states.
TEST_F(SeriesTest, TestStepsReplaceNoFrameAndNoKeptField) {
  described_.box = slab_of(MPI_COMM_WORLD, 0);
  described_.bound = 0;
  const auto results_after = [&](std::int64_t last_step) {
    auto u = wave_at(0, described_.box);
    const Field<float> field{"u", u, kGrid, described_.box};
    auto kept = field;
    kept.name = "u at 38";
    sbx::Run run(MPI_COMM_WORLD, options_);
    run.protect(field);
    Series<float> series(run, described_);
    const auto step = [&](std::int64_t steps_done) {
      for (float& value : u) value = -value;
      series.append(steps_done + 1, u);
      if (steps_done + 1 == 38) run.keep(kept);
    };
    run.solve({.step = step,
               .energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); },
               .last_step = last_step});
    run.recall(kept);
    std::vector<std::vector<float>> results{u};
    for (std::int64_t at = 1; at <= 60; ++at) series.read(at, results.emplace_back(u.size()));
    return results;
  };
  for (const std::int64_t last_step : {60, 90}) {
    const auto results = results_after(last_step);
    for (std::size_t at = 0; at < results.size(); at += 2) {
      EXPECT_TRUE(results[at] == wave_at(0, described_.box)) << at << " of " << last_step;
    }
  }
}

TEST_F(SeriesTest, ASecondPassForgetsHowLoudTheFirstWas) {
  described_.floor = 1;
  Client client(MPI_COMM_WORLD, options_, described_);
  client.series.append(1, std::vector(volume(client.box.extent), 1e6F));
  run::checkpointer_of(client.run).forget_results();
  client.run_to(2);
  EXPECT_LE(client.error_at(1), 1.1e-3);
}

TEST_F(SeriesTest, ARefusedRecallLeavesTheRunWholeAndAStopRefusesWhatFollows) {
  const auto refused = [](const char* words) { return ThrowsMessage<Error>(HasSubstr(words)); };
  const Box box = slab_of(MPI_COMM_WORLD, 0);
  auto values = wave_at(3, box);
  const Field<float> image{"image", values, kGrid, box};
  {
    Client client(MPI_COMM_WORLD, options_, described_);
    EXPECT_THAT([&] { client.run.recall(image); }, refused("never kept"));
    client.run_to(7);
    client.run.keep(image);
    client.finish();
  }
  Client client(MPI_COMM_WORLD, options_, described_);
  EXPECT_EQ(client.series.steps().size(), 7);
  client.run.recall(image);
  run::checkpointer_of(client.run).request_restart();
  EXPECT_THAT([&] { client.run_to(1000); }, refused("other machines"));
  EXPECT_THAT([&] { client.run.keep(image); }, refused("never be saved"));
  EXPECT_THAT([&] { client.series.append(0, values); }, refused("never be saved"));
}

TEST_F(SeriesTest, MistakesAreRefusedOnEveryRank) {
  const auto refused = [](const char* words) { return ThrowsMessage<Error>(HasSubstr(words)); };
  std::optional<Series<float>> orphan;
  {
    Client client(MPI_COMM_WORLD, options_, described_);
    auto values = wave_at(0, client.box);
    EXPECT_THAT([&] { client.series.append(rank_, values); }, refused("different steps"));
    values.resize(values.size() - (rank_ == 2 ? 1 : 0));
    EXPECT_THAT([&] { client.series.append(0, values); }, refused("values for it"));
    EXPECT_THAT([&] { Series<float>(client.run, {"other", kGrid, kWhole}); }, refused("overlap"));
    EXPECT_THAT(
        [&] {
          Series<float>(client.run, {"wave", kGrid, client.box});
        },
        refused("already"));
    client.run_to(1);
    client.finish();
    EXPECT_THAT([&] { client.series.append(2, wave_at(2, client.box)); },
                refused("after the run's end"));
    orphan = client.series;
  }
  EXPECT_THAT([&] { std::ignore = orphan->steps(); }, refused("destroyed"));

  {
    sbx::Run run(MPI_COMM_WORLD, options_);
    Series<double> doubles(run, {"wave", kGrid, slab_of(MPI_COMM_WORLD, 0)});
    EXPECT_THAT([&] { std::ignore = doubles.steps(); }, refused("before the run was restored"));
    run.no_test_steps();
    Tasks tasks(run, {.energy = false, .start = true});
    ASSERT_TRUE(tasks.next());
    EXPECT_THAT([&] { std::ignore = doubles.steps(); }, refused("of float32"));
  }

  options_.checkpoint = {};
  EXPECT_THAT([&] { Client(MPI_COMM_WORLD, options_, described_); }, refused("needs a store"));
}

}  // namespace
}  // namespace sbx
