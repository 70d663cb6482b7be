// before.cpp, ported to sbx as docs/tutorial.md describes. With USE_SBX_FFT it drops FFTW's
// transforms. Without, the preload library compresses their transposes.
#include <mpi.h>

#include <cstdio>
#include <numeric>
#include <sbx/fft.hpp>
#include <sbx/sbx.hpp>
#include <utility>

#include "fftw_laplacian.hpp"
#include "model.hpp"

namespace {

/// Returns this rank's slab of the last field.
std::vector<double> simulate(const char* folder) {
  FftwLaplacian fftw(kSide);
  const Model model(fftw.first_plane(), fftw.planes());
  const auto size = model.c2_dt2.size();
  std::vector<double> u(size), v(size), force(size);

  sbx::Run run(MPI_COMM_WORLD, {.tolerance = 1e-3,
                                .steps = kSteps,
                                .compress = sbx::Compress::always,
                                .checkpoint = {.folder = folder, .every_steps = 40}});
  const sbx::Index3 grid{kSide, kSide, kSide};
  const sbx::Box box{.origin = {fftw.first_plane(), 0, 0}, .extent = {fftw.planes(), kSide, kSide}};
  run.protect(sbx::Field<double>{.name = "u", .values = u, .grid = grid, .box = box});
  run.protect(sbx::Field<double>{.name = "v", .values = v, .grid = grid, .box = box});

#ifdef USE_SBX_FFT
  sbx::Fft<double> fft(run, {grid, {1, 1, 1}, box});
  auto laplacian = fft.plan(sbx::symbols::laplacian());
#else
  auto& laplacian = fftw;
#endif

  double net_input = 0;
  const auto sources = [](std::int64_t n) { return std::vector{wavelet(n)}; };
  const auto advance = [&](std::span<const double> amplitudes) {
    laplacian.apply(u, force);
    for (std::size_t i = 0; i < size; ++i) {
      const double push = amplitudes[0] * model.source[i];
      const double both = (2 * v[i] + model.c2_dt2[i] * (force[i] + push)) / (1 + model.damping[i]);
      v[i] = both - v[i];
      u[i] += v[i];
      net_input += both * (push - both * model.damping[i] / model.c2_dt2[i]);
    }
  };

  const auto sum_energy = [&] {  // `force` holds the Laplacian of the previous u.
    double sum = 0;
    for (std::size_t i = 0; i < size; ++i) sum += v[i] * v[i] / model.c2_dt2[i] - u[i] * force[i];
    return sum;
  };
  const auto energy = [&] {
    for (std::size_t i = 0; i < size; ++i) force[i] = u[i] - v[i];
    laplacian.apply(force, force);
    return sum_energy();
  };

  const auto report = [&] { return sbx::Energy{sum_energy(), std::exchange(net_input, 0)}; };
  run.solve({.sources = sources, .advance = advance, .energy = energy, .report = report});
  return u;
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0, rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::vector<double> u;
  try {
    u = simulate(argc > 1 ? argv[1] : "out");
  } catch (const sbx::Error& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
    sbx::end_job(error.exit());
  }
  double squares = std::inner_product(u.begin(), u.end(), u.begin(), 0.0);
  MPI_Allreduce(MPI_IN_PLACE, &squares, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::printf("norm of u: %.6f\n", std::sqrt(squares));
  MPI_Finalize();
}
