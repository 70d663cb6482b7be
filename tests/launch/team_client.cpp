// Each of two ranks is a team. Rank 0's run is asked to stop in its fifth step, and the rank then
// makes the file `left`. The arguments are words, of which one says what rank 1 does:
//
//   spoils  Both runs finish instead, and a file stands in the way of rank 1's archive
//   fails   That file stands in the way of rank 0's archive, and rank 1 is `slow`
//   slow    It is asked to stop too, but stays in that step until there is a file `go`
//   late    It is asked to stop before its run, which it opens once there is that file
//   checks  Its test steps wait for the file `left`, and are slow
//   skips   It opens no run
//   waits   It waits for rank 0, in a call of its own
//   steps   Neither rank asks for a stop, and they make the file `stepping`
//   dies    It is killed in the first start, and only in the next do both ask for a stop
//   idles   Neither rank opens a run
//   reads   Both make the file `reading`, and wait for `go` before any call of sbx
//   names   Before that, both say that the job gives no stored run an archive
//
// The others are `joins`, `archives`, `unsaved`, `limit` for a wall-time limit, and `finalizes`,
// `aborts` or `exits` in place of end_job. With `alone`, rank 1 leaves the ending to rank 0.
#include <mpi.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>
#include <vector>

#include "sbx/job.hpp"
#include "sbx/run.hpp"

namespace {

namespace fs = std::filesystem;
using Words = std::set<std::string>;

void await_go() {
  while (!fs::exists("go")) usleep(10'000);
}

/// A save may make the folder again.
void spoil(const fs::path& folder) {
  std::error_code ignored;
  for (int tries = 0; !fs::is_regular_file(folder); ++tries) {
    fs::rename(folder, folder.string() + "-gone" + std::to_string(tries), ignored);
    std::ofstream{folder};
  }
}

void solve(const Words& words, int rank) {
  const std::string team = std::to_string(rank);
  const bool spoils = words.contains("spoils");
  const bool has_slow_team = words.contains("slow") || words.contains("fails");
  sbx::Options options;
  options.steps = 20'000;
  options.tolerance = 0;
  options.progress = nullptr;
  options.checkpoint.folder = "shot" + team;
  options.checkpoint.copies = 1;
  if (words.contains("archives")) options.checkpoint.archive = "shared" + team + "/archive";
  if (words.contains("limit")) options.checkpoint.wall_time_limit_s = 5;
  if (words.contains("unsaved")) options.checkpoint.every_s = 0;
  sbx::Run run(MPI_COMM_SELF, options);
  std::vector<double> u(8);
  run.protect(sbx::Field<double>{
      .name = "u", .values = u, .grid = {2, 2, 2}, .box = {{0, 0, 0}, {2, 2, 2}}});
  run.no_inputs();

  sbx::Solver solver;
  solver.sources = [](std::int64_t) { return std::vector{1.0}; };
  solver.advance = [&](const auto& amplitudes) {
    for (double& value : u) value += amplitudes[0];
    if (rank == 0 || !words.contains("checks")) return;
    while (!fs::exists("left")) usleep(10'000);
    usleep(200'000);
  };
  solver.energy = [&] { return 8 * u[0] * u[0]; };
  solver.last_step = spoils ? 5 : options.steps;
  int steps = 0;
  const auto after_step = [&](std::int64_t) {
    usleep(2'000);
    if (rank == 1 ? spoils : words.contains("fails")) spoil("shared" + team);
    if (spoils || ++steps != 5) return;
    if (words.contains("steps")) return void(std::ofstream("stepping"));
    if (words.contains("dies") && !fs::exists("died")) {
      MPI_Barrier(MPI_COMM_WORLD);
      if (rank == 1 && std::ofstream("died")) std::raise(SIGKILL);
      return;
    }
    if (has_slow_team) MPI_Barrier(MPI_COMM_WORLD);
    std::raise(SIGUSR1);
    if (has_slow_team && rank == 1) await_go();
  };
  solver.after_step = after_step;
  run.solve(solver);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const Words words(argv + 1, argv + argc);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment yet.
  setenv("SBX_MACHINE", ("m" + std::to_string(rank)).c_str(), 0);
  setenv("SBX_STORE", ("store" + std::to_string(rank)).c_str(), 0);
  // NOLINTEND(concurrency-mt-unsafe)
  if (words.contains("names")) sbx::assign_archives(MPI_COMM_WORLD, "", "");
  if (words.contains("reads") && std::ofstream("reading")) await_go();
  int code = 0;
  try {
    if (words.contains("joins")) sbx::join_job(MPI_COMM_WORLD, sbx::Teams::independent);
    if (rank == 1 && words.contains("late")) {
      await_go();
      std::raise(SIGUSR1);
    }
    if (rank == 1 && words.contains("waits")) MPI_Barrier(MPI_COMM_WORLD);
    if (!words.contains("idles") && (rank == 0 || !words.contains("skips"))) solve(words, rank);
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    if (rank == 0) std::ofstream{"left"};
    code = static_cast<int>(error.exit());
    if (words.contains("exits")) return code;
    if (words.contains("alone") && rank == 1) MPI_Barrier(MPI_COMM_WORLD);
    if (words.contains("aborts")) MPI_Abort(MPI_COMM_WORLD, code);
    if (!words.contains("finalizes")) sbx::end_job(error.exit());
  }
  MPI_Finalize();
  return code;
}
