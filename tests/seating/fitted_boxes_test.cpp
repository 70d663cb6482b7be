// What `decompose` makes of the notes that an earlier start of its job has left.
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/checksum.hpp"
#include "comm/machines.hpp"
#include "sbx/decomposition.hpp"
#include "seating/notes.hpp"

namespace sbx::seating {
namespace {

constexpr Index3 kGrid{192, 64, 128};

std::int64_t first_planes(Compress compress, bool fits_speeds, const Index3& grid = kGrid) {
  return decompose(MPI_COMM_WORLD, grid,
                   {.steps = 50'000, .compress = compress, .progress = nullptr},
                   {.method = Method::fft, .shape = Shape::slabs, .fits_speeds = fits_speeds})
      .home(0)
      .extent[0];
}

TEST(FittedBoxes, AreThoseOfTheLastStartIfOneMachineKnowsThemAndOnlyUnderAuto) {
  const comm::Communicator comm(MPI_COMM_WORLD);
  const auto store =
      std::filesystem::temp_directory_path() / ("sbx-seats-" + std::to_string(getpid()));
  setenv("SBX_STORE", store.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  setenv("SBX_JOB", "job", 1);            // NOLINT(concurrency-mt-unsafe)
  Notes notes{.job = "job", .cuts = {{{{80, 40, 72}, {64}}}, {1, 1}, {1, 2, 0}}};
  const std::string name = comm::machine_name();
  for (const auto digest : comm.all_gather(base::checksum(std::as_bytes(std::span(name)))))
    notes.machines.push_back({digest, {1}, 1});
  for (int i = 0; comm.rank() == 0 && i < 3; ++i) write_notes({.job = "a longer job"}, true);
  if (comm.rank() > 0) write_notes(notes, true);
  if (comm.rank() == 2) std::fstream(store / "seats").seekp(16) << "damage";

  EXPECT_EQ(first_planes(Compress::automatic, false), 64);
  for (const Compress compress : {Compress::always, Compress::lossless, Compress::off})
    EXPECT_EQ(first_planes(compress, true), 64);
  EXPECT_EQ(first_planes(Compress::automatic, true), 40);
  EXPECT_EQ(first_planes(Compress::automatic, true, {384, 64, 64}), 128);
  notes.cuts.place = {0, 1, 2};
  write_notes(notes, true);
  EXPECT_EQ(first_planes(Compress::automatic, true), 40);
  std::error_code still_written;
  std::filesystem::remove_all(store, still_written);
}

}  // namespace
}  // namespace sbx::seating
