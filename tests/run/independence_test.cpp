// A run on a part of the job's ranks needs the program's word that no other team is coupled to it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <mpi.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <vector>

#include "sbx/job.hpp"
#include "sbx/tasks.hpp"

namespace sbx {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

Options options_for(const fs::path& folder) {
  Options options;
  options.steps = 6;
  options.tolerance = 0;
  options.progress = nullptr;
  options.checkpoint.folder = folder;
  options.checkpoint.copies = 1;
  if (!folder.empty()) options.checkpoint.every_steps = 2;
  options.checkpoint.fingerprint = folder.filename();
  return options;
}

struct Counter {
  Counter(MPI_Comm comm, const fs::path& folder) : run(comm, options_for(folder)) {
    int size = 0;
    MPI_Comm_size(comm, &size);
    run.protect(Field<double>{
        .name = "u", .values = u, .grid = {size, 1, 1}, .box = {{rank_in(comm), 0, 0}, {1, 1, 1}}});
    solver.sources = [](std::int64_t) { return std::vector{1.0}; };
    solver.advance = [this](const auto& amplitudes) { u[0] += amplitudes[0]; };
    solver.energy = [this] { return u[0] * u[0]; };
  }

  std::vector<double> u{0};
  Run run;
  Solver solver;
};

class Independence : public testing::Test {
 protected:
  Independence() {
    std::string name = fs::temp_directory_path() / "sbx-teams-XXXXXX";
    EXPECT_TRUE(rank_in(MPI_COMM_WORLD) != 0 || mkdtemp(name.data()) != nullptr);
    MPI_Bcast(name.data(), static_cast<int>(name.size()), MPI_CHAR, 0, MPI_COMM_WORLD);
    root_ = name;
    own_ = root_ / ("team" + std::to_string(rank_in(MPI_COMM_WORLD)));
    join_job(MPI_COMM_WORLD);
  }
  ~Independence() override {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank_in(MPI_COMM_WORLD) == 0) fs::remove_all(root_);
  }

  static void take_tasks(const fs::path& folder) {
    Counter team(MPI_COMM_SELF, folder);
    for (Tasks tasks(team.run, {.energy = false}); tasks.next();) {
      if (tasks.task() == Task::step) team.u[0] += 1;
    }
    EXPECT_EQ(team.u[0], 6);
  }

  void solve(bool has_body) const {
    Counter team(MPI_COMM_SELF, own_);
    if (has_body) team.solver.after_step = [](std::int64_t) {};
    team.run.solve(team.solver);
    EXPECT_EQ(team.u[0], 6);
  }

  void solve_untested() const {
    Counter team(MPI_COMM_SELF, own_);
    team.run.no_test_steps();
    team.run.solve(team.solver);
    EXPECT_EQ(team.u[0], 6);
  }

  template <class Loop>
  void expect_to_need_the_word(const Loop& loop) const {
    EXPECT_THAT(loop, ThrowsMessage<Error>(HasSubstr("call join_job with independent teams")));
    for (const auto& file : fs::recursive_directory_iterator(own_))
      EXPECT_NE(file.path().extension(), ".manifest");
    join_job(MPI_COMM_WORLD, Teams::independent);
    loop();
  }

  fs::path root_;
  fs::path own_;
};

TEST_F(Independence, ALoopOfTasksNeedsTheWord) {
  expect_to_need_the_word([this] { take_tasks(own_); });
}

TEST_F(Independence, SoDoesAnAfterStep) {
  expect_to_need_the_word([this] { solve(true); });
}

TEST_F(Independence, SoDoesAnUntestedRun) {
  expect_to_need_the_word([this] { solve_untested(); });
}

TEST_F(Independence, SoDoesARunWithNoBody) {
  expect_to_need_the_word([this] { solve(false); });
}

TEST_F(Independence, ARunWithNoStoreDoesNot) { take_tasks({}); }

TEST_F(Independence, AFinishedRunOnAllRanksChangesNothing) {
  Counter earlier(MPI_COMM_WORLD, root_ / "all");
  earlier.run.solve(earlier.solver);
  expect_to_need_the_word([this] { take_tasks(own_); });
}

TEST_F(Independence, AllRanksMustSayTheSame) {
  const Teams word = rank_in(MPI_COMM_WORLD) == 0 ? Teams::independent : Teams::unknown;
  EXPECT_THAT([=] { join_job(MPI_COMM_WORLD, word); }, ThrowsMessage<Error>(HasSubstr("the same")));
}

}  // namespace
}  // namespace sbx
