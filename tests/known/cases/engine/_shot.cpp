// A leapfrog wave solver with one point source, given to sbx as step(n).
// Usage: shot FOLDER first|last      The source enters u first or last in the step.
#include <mpi.h>

#include <cmath>
#include <cstdio>
#include <sbx/fft.hpp>
#include <sbx/sbx.hpp>
#include <string>

int main(int argc, char** argv) {
  int threads = 0, rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const bool source_first = std::string(argv[2]) == "first";
  try {
    const sbx::Index3 grid{64, 24, 64}, at{21, 12, 32};
    const sbx::Options options{.steps = 600, .checkpoint = {.folder = argv[1], .every_steps = 150}};
    const sbx::Box box =
        sbx::decompose(MPI_COMM_WORLD, grid, options, {sbx::Method::fft, sbx::Shape::slabs})
            .home(rank);
    const std::size_t size = sbx::volume(box.extent);
    std::vector<float> u(size), v(size), force(size);
    std::int64_t place = 0;
    bool has_source = true;
    for (int axis = 0; axis < 3; ++axis) {
      const auto offset = at[axis] - box.origin[axis];
      has_source = has_source && offset >= 0 && offset < box.extent[axis];
      place = place * box.extent[axis] + offset;
    }

    sbx::Run run(MPI_COMM_WORLD, options);
    run.protect(sbx::Field<float>{.name = "u", .values = u, .grid = grid, .box = box});
    run.protect(sbx::Field<float>{.name = "v", .values = v, .grid = grid, .box = box});
    sbx::Fft<float> fft(run, {grid, {1, 1, 1}, box});
    auto laplacian = fft.plan(sbx::symbols::laplacian());
    constexpr float kC2 = 0.04f;
    const auto fire = [&](std::int64_t n) {
      const double q = std::pow(M_PI * (n - 45.0) / 30, 2);
      if (has_source && q < 30) u[place] += static_cast<float>((1 - 2 * q) * std::exp(-q));
    };
    const auto step = [&](std::int64_t n) {
      if (source_first) fire(n);
      laplacian.apply(u, force);
      for (std::size_t i = 0; i < size; ++i) u[i] += v[i] += kC2 * force[i];
      if (!source_first) fire(n);
    };
    const auto energy = [&] {
      for (std::size_t i = 0; i < size; ++i) force[i] = u[i] - v[i];
      laplacian.apply(force, force);
      double sum = 0;
      for (std::size_t i = 0; i < size; ++i) sum += 1.0 * v[i] * v[i] / kC2 - 1.0 * u[i] * force[i];
      return sum;
    };
    run.solve({.step = step, .energy = energy});
    const auto seen = run.statistics();
    if (rank == 0)
      std::printf("RESULT restarts %ld lossy_uses %ld\n", long(seen.restarts),
                  long(seen.lossy_uses));
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  MPI_Finalize();
}
