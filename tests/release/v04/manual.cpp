// The operators that the manual of 0.4 shows, and its loops after their upgrade,
// around a standing wave.
//
//     v04_manual solve|tasks|untested fft|derivatives FOLDER STEP_TO_STOP_AT
//
// It prints the last u, its frame of step 10 and the sum of u^2, at the first node, and whether the
// run was lossy.
#include <mpi.h>

#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>
#include <numbers>
#include <sbx/derivatives.hpp>
#include <sbx/fft.hpp>
#include <sbx/sbx.hpp>
#include <sbx/series.hpp>
#include <string>
#include <vector>

namespace {

constexpr sbx::Index3 grid{32, 4, 4};
constexpr std::int64_t steps = 100;

sbx::Options options_for(const std::string& folder) {
  return {.tolerance = 1e-3,
          .steps = steps,
          .compress = sbx::Compress::always,
          .checkpoint = {.folder = folder}};
}

struct Wave {
  Wave(const std::string& folder, sbx::Method method, int rank)
      : box(sbx::decompose(MPI_COMM_WORLD, grid, options_for(folder), {method}).home(rank)),
        u(sbx::volume(box.extent)),
        v(u),
        force(u),
        run(MPI_COMM_WORLD, options_for(folder)) {
    for (std::int64_t i = 0; i < std::ssize(u); ++i) {
      const std::int64_t x = box.origin[0] + i / (box.extent[1] * box.extent[2]);
      u[i] = std::cos(2 * std::numbers::pi * x / grid[0]);
    }
    if (method == sbx::Method::fft) {
      auto fft = std::make_shared<sbx::Fft<double>>(run, sbx::Domain{grid, {1, 1, 1}, box});
      auto plan = std::make_shared<decltype(fft->plan(sbx::symbols::laplacian()))>(
          fft->plan(sbx::symbols::laplacian()));
      find_force = [this, fft, plan] { plan->apply(u, force); };
    } else {
      auto plan = std::make_shared<sbx::Derivatives<double>>(run, sbx::Domain{grid, {1, 1, 1}, box},
                                                             sbx::laplacian(), method);
      find_force = [this, plan] { plan->apply({u}, {force}); };
    }
    run.protect(sbx::Field<double>{.name = "u", .values = u, .grid = grid, .box = box});
    run.protect(sbx::Field<double>{.name = "v", .values = v, .grid = grid, .box = box});
    run.no_inputs();
  }

  double pull(std::size_t i) const { return 0.1 * force[i] - 0.01 * u[i]; }
  void take_step() {
    find_force();
    for (std::size_t i = 0; i < u.size(); ++i) u[i] += v[i] += pull(i);
  }
  double energy() {
    find_force();
    double sum = 0;
    for (std::size_t i = 0; i < u.size(); ++i) sum += v[i] * v[i] - (u[i] - v[i]) * pull(i);
    return sum / 2;
  }
  sbx::Solver solver() {
    return {.advance = [this](auto) { take_step(); }, .energy = [this] { return energy(); }};
  }

  sbx::Box box;
  std::vector<double> u, v, force;
  sbx::Run run;
  std::function<void()> find_force;
};

void simulate(const std::string& loop, sbx::Method method, const std::string& folder, int stop_at) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double image = 0;
  Wave wave(folder + "/source", method, rank);
  sbx::Run& run = wave.run;
  sbx::Bytes sum{"image",
                 [&] {
                   const auto bytes = std::as_bytes(std::span(&image, 1));
                   return std::vector(bytes.begin(), bytes.end());
                 },
                 [&](std::span<const std::byte> saved) {
                   double share = 0;
                   std::memcpy(&share, saved.data(), sizeof share);
                   image += share;
                 }};
  sum.per_rank = sbx::PerRank::share;
  run.protect(sum);
  sbx::Series<double> wavefield(run,
                                {.name = "frames", .grid = grid, .box = wave.box, .bound = 1e-4});
  const auto write_output = [&](std::int64_t n) {
    if (rank == 0) image += wave.u[0] * wave.u[0];
    if (n % 10 == 0) wavefield.append(n, wave.u);
    if (n == stop_at) std::raise(SIGUSR1);
  };

  if (loop == "solve") {
    sbx::Solver solver = wave.solver();
    solver.after_step = write_output;
    run.solve(solver);
  } else {
    if (loop == "untested") run.no_test_steps();
    for (sbx::Tasks tasks(run, {.source_count = 0}); tasks.next();) {
      if (tasks.task() == sbx::Task::step) wave.take_step();
      if (tasks.task() == sbx::Task::energy) tasks.give_energy(wave.energy());
      if (tasks.task() == sbx::Task::output) write_output(tasks.number());
    }
  }
  std::vector<double> frame(wave.u.size());
  wavefield.read(10, wave.box, frame);
  const bool is_lossy = run.statistics().why_exact.empty();
  if (rank == 0) std::printf("%.6f %.6f %.6f %d\n", wave.u[0], frame[0], image, is_lossy ? 1 : 0);
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  const std::vector<std::string> words(argv + 1, argv + argc);
  try {
    simulate(words[0], words[1] == "fft" ? sbx::Method::fft : sbx::Method::edges, words[2],
             std::stoi(words[3]));
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  MPI_Finalize();
}
