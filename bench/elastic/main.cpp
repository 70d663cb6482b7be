// The benchmark's ordinary client. It also builds against a release that has no `Run::solve`.
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <sbx/sbx.hpp>

#include "fourier.hpp"
#include "solver.hpp"

namespace elastic {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::int64_t side = 112;
  std::int64_t steps = 200;
  int plans = 4;
  bool water = false;
  bool own_loop = false;
  fs::path out;
  fs::path against;
  sbx::Options options{.steps = 50'000};
};

void define(CLI::App& app, Arguments& given) {
  using enum sbx::Compress;
  const std::map<std::string, sbx::Compress> modes{
      {"auto", automatic}, {"always", always}, {"lossless", lossless}, {"off", off}};
  app.option_defaults()->always_capture_default();
  app.add_option("--out", given.out, "For the store, the last state and summary.json")->required();
  app.add_option("--against", given.against, "The --out of a raw run on as many ranks");
  app.add_option("--side", given.side, "Nodes along each axis")->check(CLI::Range(8, 2048));
  app.add_option("--steps", given.steps)->check(CLI::PositiveNumber);
  app.add_option("--plans", given.plans, "For 36 transposes")->check(CLI::IsMember({4, 36}));
  app.add_flag("--water", given.water, "A layer with no shear strength");
  app.add_flag("--own-loop", given.own_loop, "Use calibrate and end_step, not solve");
  app.add_option("--budget-steps", given.options.steps);
  app.add_option("--tolerance", given.options.tolerance);
  app.add_option("--compress", given.options.compress)->transform(CLI::CheckedTransformer(modes));
  app.add_option("--checkpoint-every-steps", given.options.checkpoint.every_steps);
  app.add_option("--checkpoint-every-s", given.options.checkpoint.every_s);
  app.add_option("--checkpoint-copies", given.options.checkpoint.copies);
}

double sum(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

double peak_rss_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  double kib = 0;
  status >> kib;
  return 1024 * kib;
}

/// Returns the time at which the steps began, and then the time at which each ended.
std::vector<double> take_steps(const Arguments& given, sbx::Run& run, Solver& solver) {
  std::vector<double> times_s;
  const auto step = [&](std::int64_t /*steps_done*/) { solver.step(); };
  const auto energy = [&] { return solver.energy(); };
  const auto clock = [&](std::int64_t /*steps_done*/) { times_s.push_back(MPI_Wtime()); };
#if __has_include(<sbx/solver.hpp>)
  if (!given.own_loop) {
    run.solve({.step = step,
               .energy = energy,
               .after_step = clock,
               .before_steps = clock,
               .last_step = given.steps});
    return times_s;
  }
#endif
  auto done = run.restore();
  if (done > given.steps) throw sbx::Error(sbx::Exit::bad_input, "the store is past the last step");
  if (given.options.compress != sbx::Compress::off) run.calibrate({.step = step, .energy = energy});
  for (clock(done); done < given.steps; clock(++done)) {
    step(done);
    run.end_step(run.wants_energy() ? std::optional(sbx::Energy{energy()}) : std::nullopt);
  }
  run.finish();
  return times_s;
}

void write_state(Solver& solver, const fs::path& path) {
  fs::create_directories(path.parent_path());
  std::ofstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  for (const auto field : solver.fields()) {
    file.write(reinterpret_cast<const char*>(field.data()), std::ssize(std::as_bytes(field)));
  }
}

void subtract_state(Solver& solver, const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  for (const auto field : solver.fields()) {
    Values other(field.size());
    file.read(reinterpret_cast<char*>(other.data()), std::ssize(std::as_bytes(field)));
    std::ranges::transform(field, other, field.begin(), std::minus{});
  }
  if (!file || file.peek() != EOF) {
    throw sbx::Error(sbx::Exit::bad_input, path.string() + " is not of this grid and rank count");
  }
}

/// The solver with its own run, plans and arrays.
struct Simulation {
  Simulation(const Arguments& given, const sbx::Options& options)
      : pencils(MPI_COMM_WORLD, given.side),
        run(MPI_COMM_WORLD, options),
        calculus(MPI_COMM_WORLD, run, pencils, kSpacingM, given.plans / 4),
        solver(given.side, pencils.real, given.water, calculus) {}

  Pencils pencils;
  sbx::Run run;
  Fourier calculus;
  Solver solver;
};

nlohmann::json simulate(Arguments given, const fs::path& own_file) {
  const double idle_bytes = peak_rss_bytes();
  const double start_s = MPI_Wtime();
  given.options.checkpoint.folder = given.out;
  given.options.checkpoint.fingerprint = "elastic " + std::to_string(given.side);
  Simulation simulation(given, given.options);
  simulation.solver.protect(simulation.run);
  const double ready_s = MPI_Wtime();
  const auto times_s = take_steps(given, simulation.run, simulation.solver);
  const auto late = std::span(times_s).subspan(times_s.size() / 2);
  const auto totals = simulation.run.statistics();
  nlohmann::json summary{
      {"wall_s", MPI_Wtime() - start_s},
      {"checks_s", times_s.front() - ready_s},
      {"late_step_s", (late.back() - late.front()) / std::max<double>(late.size() - 1, 1)},
      {"bytes_raw", totals.bytes_raw},
      {"bytes_sent", totals.bytes_sent},
      {"error_estimate", totals.error_estimate},
      {"restarts", totals.restarts},
      {"memory_bytes", sum(peak_rss_bytes() - idle_bytes)}};
  write_state(simulation.solver, given.out / own_file);
  return summary;
}

/// Adds the last state's energy, and its error, as a fresh run that is exact measures them.
void measure(const Arguments& given, const fs::path& own_file, nlohmann::json& summary) {
  Simulation simulation(given, {.compress = sbx::Compress::off, .checkpoint = {.every_s = 0}});
  Solver& solver = simulation.solver;
  const double first_energy = sum(solver.energy());
  for (const auto field : solver.fields()) std::ranges::fill(field, 0);
  subtract_state(solver, given.out / own_file);
  summary["energy_change"] = sum(solver.energy()) / first_energy - 1;
  if (given.against.empty()) return;
  for (const auto field : solver.fields())
    std::ranges::transform(field, field.begin(), std::negate{});
  subtract_state(solver, given.against / own_file);
  summary["error"] = std::sqrt(std::abs(sum(solver.energy())) / first_energy);
}

}  // namespace
}  // namespace elastic

int main(int argc, char** argv) try {
  elastic::Arguments given;
  CLI::App app("Elastic waves in a closed box, by the solver's own FFTs. An MPI program.");
  elastic::define(app, given);
  CLI11_PARSE(app, argc, argv);
  int threads = 0;
  int rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto own_file = "state_" + std::to_string(rank) + ".f32";
  auto summary = elastic::simulate(given, own_file);
  elastic::measure(given, own_file, summary);
  if (rank == 0) {
    std::ofstream(given.out / "summary.json") << summary << '\n';
    std::cout << summary << '\n';
  }
  MPI_Finalize();
} catch (const std::exception& exception) {
  const auto* error = dynamic_cast<const sbx::Error*>(&exception);
  std::cerr << "elastic: " << exception.what() << '\n';
  MPI_Abort(MPI_COMM_WORLD, error != nullptr ? static_cast<int>(error->exit()) : 1);
}
