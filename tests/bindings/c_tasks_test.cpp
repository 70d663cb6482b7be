// The loop of tasks and ghost cells, through C.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <complex>
#include <vector>

#include "sbx/sbx.h"

namespace {

/// One complex value on each rank, between two ghosts, which turns by a right angle in each step.
class CTasks : public testing::Test {
 protected:
  CTasks() {
    int ranks = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sbx_options options = sbx_default_options();
    options.steps = 10;
    options.compress = SBX_COMPRESS_ALWAYS;
    options.progress = nullptr;
    sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
    sbx_field field{};
    field.name = "u";
    field.type = SBX_COMPLEX128;
    field.values = u.data();
    field.grid[0] = field.grid[1] = 1;
    field.grid[2] = ranks;
    field.box = {{0, 0, rank}, {1, 1, 1}};
    sbx_check(sbx_protect_field_with_halo(run, &field, {{0, 0, 1}, {0, 0, 1}}));
    sbx_check(sbx_no_inputs(run));
    sbx_check(sbx_no_stale_ghosts(run));
    sbx_check(sbx_independent(run));
  }
  void TearDown() override { sbx_run_destroy(run); }

 public:
  std::array<std::complex<double>, 3> u{7, 0, 9};
  sbx_run* run = nullptr;
  sbx_task task = SBX_NO_TASK;
  int rank = 0;
};

TEST_F(CTasks, GiveSourcesSamplesAndOutput) {
  const int64_t receiver = rank;
  sbx_task_options wanted = sbx_default_task_options();
  wanted.source_count = 1;
  wanted.receivers = &receiver;
  wanted.receiver_count = 1;
  sbx_check(sbx_plan_tasks(run, &wanted));
  const int64_t extra = 3;
  sbx_check(sbx_output_steps(run, 5, &extra, 1));
  std::vector<int64_t> outputs;
  int64_t n = 0;
  while (sbx_check(sbx_next(run, &task, &n)), task != SBX_NO_TASK) {
    double value = task == SBX_SAMPLE ? u[1].real() : n == 0 ? 2 : 0;
    if (task == SBX_SOURCES) sbx_check(sbx_give_sources(run, &value, 1));
    if (task == SBX_SAMPLE) sbx_check(sbx_give_samples(run, &value, 1));
    if (task == SBX_ENERGY) sbx_check(sbx_give_energy(run, std::norm(u[1]), nullptr));
    if (task == SBX_OUTPUT) outputs.push_back(n);
    if (task != SBX_STEP) continue;
    sbx_check(sbx_get_amplitudes(run, &value, 1));
    u[1] = u[1] * std::complex<double>(0, 1) + value;
  }
  EXPECT_EQ(n, 10);
  EXPECT_THAT(outputs, testing::ElementsAre(3, 5, 10));
  EXPECT_THAT(u, testing::ElementsAre(7.0, std::complex<double>(0, 2), 9.0));
  sbx_trace_table table;
  sbx_check(sbx_get_traces(run, 0, 1, 0, &table));
  if (rank != 0) return;
  EXPECT_THAT(std::vector(table.samples, table.samples + 4), testing::ElementsAre(2, 0, -2, 0));
}

TEST_F(CTasks, AnErrorComesAsAStatusAndEndsTheLoop) {
  sbx_status status = SBX_OK;
  while (status = sbx_next(run, &task, nullptr), task != SBX_NO_TASK) u[1] *= -1;
  EXPECT_EQ(status, SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), testing::HasSubstr("give_energy"));
}

}  // namespace
