// It has a process of its own, since only the first `decompose` of one reads the notes.
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "base/checksum.hpp"
#include "comm/machines.hpp"
#include "sbx/decomposition.hpp"
#include "seating/notes.hpp"
#include "seating/start.hpp"

namespace sbx::seating {
namespace {

TEST(Spare, ThatReplacesALostMachineCountsAsAMedianOneWithNoTest) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  const auto store =
      std::filesystem::temp_directory_path() / ("sbx-seats-" + std::to_string(getpid()));
  setenv("SBX_STORE", store.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  setenv("SBX_JOB", "job", 1);            // NOLINT(concurrency-mt-unsafe)
  setenv("SBX_SAME_LINKS", "1", 1);       // NOLINT(concurrency-mt-unsafe)
  const std::string name = comm::machine_name();
  const auto names = comm.all_gather(base::checksum(std::as_bytes(std::span(name))));
  Notes notes{.job = "job", .cuts = {{{{64, 64, 64}, {64}}}, {1, 1}, {0, 1, 2}}};
  notes.machines = {{names[0], {4}, 2}, {names[1], {6}, 3}, {~names[2], {8}, 4}};
  write_notes(notes, true);

  std::ignore = decompose(MPI_COMM_WORLD, {192, 64, 128}, {.steps = 50'000, .progress = nullptr},
                          {.method = Method::fft, .shape = Shape::slabs, .fits_speeds = true});
  const auto machines = own_notes().value_or(Notes{}).machines;
  ASSERT_EQ(machines.size(), 3);
  EXPECT_EQ(machines[0].cost.seconds, 4);
  EXPECT_EQ(machines[2].name, names[2]);
  EXPECT_EQ(machines[2].cost.seconds, 6);
  std::error_code still_written;
  std::filesystem::remove_all(store, still_written);
}

}  // namespace
}  // namespace sbx::seating
