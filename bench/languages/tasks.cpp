#include <sbx/sbx.hpp>

/// A whole run that turns `u` and `v` in each step, by `solve` or by tasks.
extern "C" void run_cpp(int by_tasks, int rank, int ranks, int side, int ghosts, int steps,
                        double* u, double* v) {
  const std::size_t size = static_cast<std::size_t>(side) * side * (side + 2 * ghosts);
  sbx::Run run(MPI_COMM_WORLD,
               {.steps = steps, .compress = sbx::Compress::always, .progress = nullptr});
  for (double* values : {u, v}) {
    run.protect(sbx::Field<double>{.name = values == u ? "u" : "v",
                                   .values = std::span(values, size),
                                   .grid = {side * ranks, side, side},
                                   .box = {{side * rank, 0, 0}, {side, side, side}},
                                   .halo = {0, 0, ghosts}});
  }
  const auto step = [=](std::span<const double> /*amplitudes*/) {
    for (std::size_t i = 0; i < size; ++i) u[i] = -std::exchange(v[i], u[i]);
  };
  const auto energy = [=] {
    double sum = 0;
    for (std::size_t i = 0; i < size; ++i) sum += u[i] * u[i] + v[i] * v[i];
    return sum;
  };
  run.output_steps({});
  if (by_tasks == 0) return run.solve({.advance = step, .energy = energy});
  for (sbx::Tasks tasks(run, {.source_count = 0}); tasks.next();)
    tasks.task() == sbx::Task::step ? step({}) : tasks.give_energy(energy());
}
