// Four shots take turns in one scratch folder, which is emptied for each. The arguments, the
// problem and the faults are those of jobs.py, problem.py and faults.py.
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <numbers>
#include <sbx/derivatives.hpp>
#include <sbx/sbx.hpp>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

namespace fs = std::filesystem;
constexpr sbx::Index3 grid{32, 12, 12};
constexpr std::int64_t plane = grid[1] * grid[2];
constexpr std::array<int, 4> shots_x{9, 15, 21, 12};
constexpr std::array<int, 4> receivers_x{7, 12, 18, 24};

class Fault {
 public:
  Fault(int rank, int ranks) {
    const char* folder = std::getenv("SURVEY_FAULTS");  // NOLINT(concurrency-mt-unsafe)
    std::set<fs::path> files;
    if (rank == 0 && folder != nullptr) files.insert(fs::directory_iterator(folder), {});
    if (!files.empty()) {
      std::string point;
      std::ifstream(*files.begin()) >> point >> plan_.left >> plan_.rank >> plan_.signal >>
          plan_.delay_ms;
      plan_.between = point == "between";
      fs::remove(*files.begin());
    }
    MPI_Bcast(&plan_, sizeof plan_, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (plan_.rank % ranks != rank) plan_.left = 0;
  }

  void reach(bool between) {
    if (between != plan_.between || --plan_.left != 0) return;
    std::fprintf(stderr, "FAULT signal %d\n", plan_.signal);
    if (plan_.delay_ms == 0) kill(getpid(), plan_.signal);
    if (plan_.delay_ms == 0) return;
    std::thread([plan = plan_] {
      std::this_thread::sleep_for(std::chrono::milliseconds(plan.delay_ms));
      kill(getpid(), plan.signal);
    }).detach();
  }

 private:
  struct Plan {
    bool between;
    int left, rank, signal, delay_ms;
  } plan_{};
};

struct Job {
  fs::path out;
  sbx::Options options;
  double contrast, frequency;
  int faint;
  std::string label;  ///< All that a result depends on.
};

std::string text_of(const fs::path& path) {
  std::string text;
  std::getline(std::ifstream(path), text);
  return text;
}

/// Returns, on rank 0, the traces and then both time levels.
std::vector<double> shoot(const Job& job, int shot, int rank, int ranks, Fault& fault) {
  const std::int64_t first = grid[0] * rank / ranks;
  const sbx::Box box{{first, 0, 0}, {grid[0] * (rank + 1) / ranks - first, grid[1], grid[2]}};
  const std::int64_t size = sbx::volume(box.extent);
  std::vector<double> u(size), previous(size), force(size), model(size), sponge(size), spot(size);
  for (std::int64_t i = 0; i < size; ++i) {
    const std::int64_t x = first + i / plane, y = i % plane / grid[2], z = i % grid[2];
    model[i] = 0.08 * (1 + job.contrast * std::sin(0.4 * x + 0.5 * z));
    sponge[i] = 0.1 * std::pow(std::max(0.0, 1 - std::min(x, grid[0] - 1 - x) / 6.0), 2);
    spot[i] = std::exp(-std::pow(std::hypot(x - shots_x.at(shot), y - 6, z - 4), 2) / 3);
  }
  sbx::Run run(MPI_COMM_WORLD, job.options);
  sbx::Derivatives<double> derivatives(run, {grid, {1, 1, 1}, box}, sbx::laplacian(),
                                       sbx::Method::edges);
  run.protect(sbx::WavePair<double>{
      "wave", sbx::follow(u), sbx::follow(previous), grid, box, {1, 1, 1}, 1, model});
  const auto laplacian = [&](const std::vector<double>& field) {
    fault.reach(false);
    derivatives.apply({field}, {force});
  };
  sbx::Solver solver;
  solver.sources = [&](std::int64_t step) {
    const double q = std::pow(std::numbers::pi * (job.frequency * step - 1.2), 2);
    return std::vector{(1 - 2 * q) * std::exp(-q)};
  };
  solver.advance = [&](std::span<const double> amplitudes) {
    laplacian(u);
    for (std::int64_t i = 0; i < size; ++i) {
      const double push = model[i] * force[i] + amplitudes[0] * spot[i];
      previous[i] = (2 * u[i] - (1 - sponge[i]) * previous[i] + push) / (1 + sponge[i]);
    }
    u.swap(previous);
  };
  solver.energy = [&] {
    laplacian(previous);
    double sum = 0;
    for (std::int64_t i = 0; i < size; ++i)
      sum += std::pow(u[i] - previous[i], 2) / model[i] - u[i] * force[i];
    return sum;
  };
  auto& mine = solver.traces.receivers;
  for (int i = 0; i < std::ssize(receivers_x); ++i)
    if (first <= receivers_x.at(i) && receivers_x.at(i) < first + box.extent[0]) mine.push_back(i);
  const double mirror = (job.faint >> shot & 1) != 0 ? 0.995 : 0;
  solver.traces.sample = [&](std::span<double> samples) {
    for (std::size_t i = 0; i < mine.size(); ++i) {
      const std::int64_t at = (receivers_x.at(mine[i]) - first) * plane + 4;
      samples[i] = u[at + 8 * grid[2]] - mirror * u[at + 4 * grid[2]];
    }
  };
  run.solve(solver);

  auto result = run.traces().samples;
  for (const auto* field : {&u, &previous}) {
    std::vector<double> whole(sbx::volume(grid));
    std::ranges::copy(*field, whole.begin() + first * plane);
    MPI_Allreduce(MPI_IN_PLACE, whole.data(), static_cast<int>(whole.size()), MPI_DOUBLE, MPI_SUM,
                  MPI_COMM_WORLD);
    result.insert(result.end(), whole.begin(), whole.end());
  }
  return result;
}

void survey(const Job& job) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  Fault fault(rank, ranks);
  for (int shot = 0; shot < std::ssize(shots_x); ++shot) {
    const auto name = "shot" + std::to_string(shot);
    const auto result = job.out / (name + ".txt");
    const auto& scratch = job.options.checkpoint.folder;
    int done = static_cast<int>(text_of(result) == job.label);
    if (rank == 0 && done == 0 && text_of(job.out / "turn") != name) {
      fs::remove_all(scratch);
      std::ofstream(job.out / "turn") << name;
    }
    MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (done != 0) continue;
    fault.reach(true);
    const auto values = shoot(job, shot, rank, ranks, fault);
    fault.reach(true);
    if (rank == 0) {
      std::ofstream file(job.out / "partial");
      file.precision(17);
      file << job.label << '\n';
      for (const double value : values) file << value << '\n';
      file.close();
      fs::rename(job.out / "partial", result);
    }
    fault.reach(true);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  const std::vector<std::string> words(argv + 1, argv + argc);
  const fs::path out = words.at(0);
  const sbx::Options options{.tolerance = std::stod(words.at(1)),
                             .steps = 120,
                             .compress = sbx::Compress::always,
                             .checkpoint = {.folder = out / "scratch",
                                            .every_steps = std::stoi(words.at(5)),
                                            .copies = std::stoi(words.at(6)),
                                            .wall_time_limit_s = std::stod(words.at(7))}};
  try {
    survey({out, options, std::stod(words[2]), std::stod(words[3]), std::stoi(words[4]),
            "# " + words[1] + " " + words[2] + " " + words[3] + " " + words[4]});
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::note_exit(error.exit());
    MPI_Abort(MPI_COMM_WORLD, static_cast<int>(error.exit()));
  }
  MPI_Finalize();
}
