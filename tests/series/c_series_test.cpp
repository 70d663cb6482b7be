#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "sbx/reader.hpp"
#include "sbx/series.h"

namespace {

TEST(CSeries, HoldsComplexNumbersAndOutlivesItsRun) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto folder =
      std::filesystem::temp_directory_path() / ("sbx-c-series-" + std::to_string(getpid()));
  sbx_options options = sbx_default_options();
  options.steps = 1;
  options.checkpoint_folder = folder.c_str();
  sbx_run* run = nullptr;
  sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
  const sbx_series_options described{
      "z", SBX_COMPLEX128, {1, 1, 4}, {{0, 0, rank}, {1, 1, 1}}, SBX_NORM_LOSSLESS, 0, 0, 0, 0};
  sbx_series* series = nullptr;
  sbx_check(sbx_series_create(run, &described, &series));
  sbx_check(sbx_no_inputs(run));
  sbx_check(sbx_no_test_steps(run));
  sbx_task_options tasks = sbx_default_task_options();
  tasks.energy = 0;
  sbx_check(sbx_plan_tasks(run, &tasks));
  sbx_task task = SBX_NO_TASK;
  while (task != SBX_STEP) sbx_check(sbx_next(run, &task, nullptr));

  const std::array<double, 2> own{1.0 * rank, -1.0 * rank};
  sbx_check(sbx_series_append(series, 7, own.data()));
  std::array<double, 4> pair{};
  const sbx_box middle{{0, 0, 1}, {1, 1, 2}};
  sbx_check(sbx_series_read(series, 7, &middle, pair.data()));
  EXPECT_THAT(pair, testing::ElementsAre(1, -1, 2, -2));
  EXPECT_EQ(sbx_series_read(series, 8, nullptr, pair.data()), SBX_BAD_INPUT);
  while (task != SBX_NO_TASK) sbx_check(sbx_next(run, &task, nullptr));
  sbx_run_destroy(run);
  int64_t count = 0;
  EXPECT_EQ(sbx_series_steps(series, 0, nullptr, &count), SBX_BAD_INPUT);
  sbx_series_destroy(series);

  // Each rank has a folder of its own, with its piece and a copy of one other.
  sbx::Reader reader({folder}, {.step = 1});
  std::complex<double> value;
  const sbx::Box node{{0, 0, rank}, {1, 1, 1}};
  reader.read("z", 7, node, std::span<std::complex<double>>(&value, 1));
  EXPECT_EQ(value, std::complex<double>(rank, -rank));
  EXPECT_THROW(reader.read<double>("z", 7, node, pair), sbx::Error);
  std::filesystem::remove_all(folder);
}

}  // namespace
