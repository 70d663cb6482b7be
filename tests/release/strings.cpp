// Vibrating strings along x. Ranks hold slabs of x, so each step transposes to whole strings and
// back. Run it with `mpirun -n 4 strings`, or with checkpoints under `sbx run`.
#include <mpi.h>

#include <cmath>
#include <cstdio>
#include <numbers>
#include <sbx/sbx.hpp>
#include <vector>

namespace {

constexpr std::int64_t n = 32;
constexpr std::int64_t steps = 200;

void simulate(int rank, int ranks) {
  const std::int64_t first = n * rank / ranks;
  const std::int64_t own = n * (rank + 1) / ranks - first;
  const sbx::Box rows{{first, 0, 0}, {own, n, n}};
  const sbx::Box columns{{0, first, 0}, {n, own, n}};
  const std::int64_t size = own * n * n;
  std::vector<double> u(size), v(size), force(size), lines(size), bent(size);
  for (std::int64_t i = 0; i < size; ++i) {
    const std::int64_t x = first + i / (n * n);
    u[i] = std::cos(2 * std::numbers::pi * x / n) * std::cos(0.01 * (i % (n * n)));
  }

  sbx::Run run(MPI_COMM_WORLD, {.tolerance = 1e-3, .steps = steps});
  const auto layout = sbx::transpose(MPI_COMM_WORLD, rows, columns);
  auto out = run.plan<double>(layout);
  auto back = run.plan<double>(sbx::reverse(layout));
  run.protect(sbx::Field<double>{.name = "u", .values = u, .grid = {n, n, n}, .box = rows});
  run.protect(sbx::Field<double>{.name = "v", .values = v, .grid = {n, n, n}, .box = rows});

  const auto find_force = [&] {
    out.exchange(u, lines);
    for (std::int64_t i = 0; i < size; ++i) {
      const double neighbours = lines[(i + own * n) % size] + lines[(i + size - own * n) % size];
      bent[i] = 0.25 * neighbours - 0.51 * lines[i];
    }
    back.exchange(bent, force);
  };
  const auto step = [&](std::int64_t /*steps_done*/) {
    find_force();
    for (std::int64_t i = 0; i < size; ++i) u[i] += v[i] += force[i];
  };
  const auto energy = [&] {
    find_force();
    double sum = 0;
    for (std::int64_t i = 0; i < size; ++i) sum += v[i] * v[i] - (u[i] - v[i]) * force[i];
    return sum / 2;
  };

  run.no_test_steps();
  for (sbx::Tasks tasks(run); tasks.next();) {
    if (tasks.task() == sbx::Task::step) step(tasks.number());
    if (tasks.task() == sbx::Task::energy) tasks.give_energy(energy());
  }
  if (rank == 0) std::printf("u = %.6f\n", u[0]);
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  try {
    simulate(rank, ranks);
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    MPI_Abort(MPI_COMM_WORLD, static_cast<int>(error.exit()));
  }
  MPI_Finalize();
}
