#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "sbx/sbx.h"

namespace {

TEST(CWeights, MayBeFreedOnceTheFieldIsProtected) {
  sbx_check(sbx_join_job(MPI_COMM_WORLD, SBX_TEAMS_INDEPENDENT));
  constexpr std::int64_t kValues = 512;
  constexpr std::size_t kBytes = kValues * sizeof(double);
  const auto folder =
      std::filesystem::temp_directory_path() / ("sbx-weights-" + std::to_string(getpid()));
  sbx_options options = sbx_default_options();
  options.steps = 1;
  options.checkpoint_folder = folder.c_str();
  options.checkpoint_copies = 1;
  options.progress = nullptr;
  sbx_run* run = nullptr;
  sbx_check(sbx_run_create(MPI_COMM_SELF, &options, &run));

  std::vector<double> values(kValues, 2);
  void* weights = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::fill_n(static_cast<double*>(weights), kValues, 1);
  sbx_field field{};
  field.name = "u";
  field.type = SBX_FLOAT64;
  field.values = values.data();
  std::ranges::fill(field.grid, 8);
  std::ranges::fill(field.box.extent, 8);
  field.norm = SBX_NORM_ENERGY;
  field.weights = weights;
  field.weight_count = kValues;
  sbx_check(sbx_protect_field(run, &field));
  mprotect(weights, kBytes, PROT_NONE);

  sbx_solver solver{};
  solver.step = [](void*, std::int64_t) { return SBX_OK; };
  sbx_check(sbx_no_inputs(run));
  sbx_check(sbx_no_test_steps(run));
  EXPECT_EQ(sbx_solve(run, &solver), SBX_OK);
  EXPECT_EQ(sbx_get_statistics(run).checkpoints_saved, 1);
  sbx_run_destroy(run);
  munmap(weights, kBytes);
  std::filesystem::remove_all(folder);
}

}  // namespace
