// A leapfrog wave solver in a closed box, with a second source that fires later and is louder.
// Usage: two_shots TIMES_LOUDER
#include <mpi.h>

#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <sbx/fft.hpp>
#include <sbx/sbx.hpp>

static double wavelet(double n) {
  const double q = std::pow(M_PI * (n - 45) / 30, 2);
  return q < 30 ? (1 - 2 * q) * std::exp(-q) : 0;
}

int main(int argc, char** argv) {
  int threads = 0, rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const double louder = std::atof(argv[1]);
  try {
    const sbx::Index3 grid{64, 24, 32};
    const sbx::Options options{.steps = 2000, .checkpoint = {.folder = "out"}};
    const sbx::Box box =
        sbx::decompose(MPI_COMM_WORLD, grid, options, {sbx::Method::fft}).home(rank);
    const std::size_t size = sbx::volume(box.extent);
    std::vector<float> u(size), v(size), force(size);
    sbx::Run run(MPI_COMM_WORLD, options);
    run.protect(sbx::Field<float>{.name = "u", .values = u, .grid = grid, .box = box});
    run.protect(sbx::Field<float>{.name = "v", .values = v, .grid = grid, .box = box});
    sbx::Fft<float> fft(run, {grid, {1, 1, 1}, box});
    auto laplacian = fft.plan(sbx::symbols::laplacian());
    constexpr float kC2 = 0.04f;
    const auto sources = [&](std::int64_t n) {
      return std::vector{wavelet(n), louder * wavelet(n - 400)};
    };
    const auto advance = [&](std::span<const double> amplitudes) {
      laplacian.apply(u, force);
      if (rank < 2) {  // Each has one dipole.
        force[size / 3] += static_cast<float>(amplitudes[rank]);
        force[size / 3 + 4] -= static_cast<float>(amplitudes[rank]);
      }
      for (std::size_t i = 0; i < size; ++i) u[i] += v[i] += kC2 * force[i];
    };
    const auto energy = [&] {
      for (std::size_t i = 0; i < size; ++i) force[i] = u[i] - v[i];
      laplacian.apply(force, force);
      double sum = 0;
      for (std::size_t i = 0; i < size; ++i) sum += 1.0 * v[i] * v[i] / kC2 - 1.0 * u[i] * force[i];
      return sum;
    };
    run.solve({.sources = sources, .advance = advance, .energy = energy});
    const auto seen = run.statistics();
    if (rank == 0)
      std::printf("RESULT given_up %ld ratio %.1f\n", long(seen.steps_given_up),
                  1.0 * seen.bytes_raw / seen.bytes_sent);
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  MPI_Finalize();
}
