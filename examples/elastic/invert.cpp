// Finds the speed of the basin's sediments from the traces, by the secant method. Each trial model
// is a run of its own, and the same command goes on after a failure.
// Usage: invert OUT [KEY=VALUE]...     OUT must be shared. `basin` is the true speed.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <utility>

#include "shot.hpp"

namespace {

namespace fs = std::filesystem;
using Samples = std::vector<double>;

int rank = 0;

// Traces that are on disk need no run, so that run's folder can go, with the stores in it.
Samples traces_of(const elastic::Arguments& arguments, const fs::path& folder, double basin_vp) {
  const fs::path file = folder.string() + ".f64";
  int is_done = rank == 0 && fs::exists(file) ? 1 : 0;
  MPI_Bcast(&is_done, 1, MPI_INT, 0, MPI_COMM_WORLD);
  Samples samples = is_done != 0 ? Samples() : elastic::shoot(arguments, folder, basin_vp).samples;
  MPI_Barrier(MPI_COMM_WORLD);  // Every rank has closed the run.
  if (rank != 0) return {};
  if (is_done != 0) {
    samples.resize(fs::file_size(file) / sizeof(double));
    std::ifstream(file).read(reinterpret_cast<char*>(samples.data()), fs::file_size(file));
  } else {
    const std::string staged = file.string() + ".new";
    std::FILE* out = std::fopen(staged.c_str(), "wb");
    if (out == nullptr ||
        std::fwrite(samples.data(), sizeof(double), samples.size(), out) != samples.size() ||
        std::fflush(out) != 0 || fsync(fileno(out)) != 0 || std::fclose(out) != 0) {
      throw sbx::Error(sbx::Exit::halted, "cannot write " + staged);
    }
    fs::rename(staged, file);
  }
  fs::remove_all(folder);
  return samples;
}

void invert(const elastic::Arguments& arguments, const fs::path& out) {
  const Samples observed = traces_of(arguments, out / "observed", arguments.number("basin"));
  double speed = 1.04 * arguments.number("basin");
  double last_speed = 0;
  Samples last;
  for (std::int64_t trial = 0; trial < arguments.whole("iterations"); ++trial) {
    const Samples now = traces_of(arguments, out / ("trial_" + std::to_string(trial)), speed);
    double misfit = 0;
    double along = 0;
    double change = 0;
    for (std::size_t i = 0; i < now.size(); ++i) {
      const double moved = last.empty() ? 0 : now[i] - last[i];
      misfit += std::pow(now[i] - observed[i], 2);
      along += (observed[i] - now[i]) * moved;
      change += moved * moved;
    }
    if (rank == 0) std::printf("trial %ld: %.2f m/s, misfit %.3g\n", trial, speed, misfit);
    const double step = trial == 0   ? -0.01 * speed
                        : change > 0 ? along / change * (speed - last_speed)
                                     : 0;
    last = now;
    last_speed = std::exchange(speed, speed + step);
    MPI_Bcast(&speed, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  try {
    const elastic::Arguments arguments(argc, argv);
    invert(arguments, argv[1]);
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  MPI_Finalize();
}
