// A wave solver on FFTW-MPI that knows nothing of sbx. docs/tutorial.md turns it into after.cpp.
#include <mpi.h>

#include <cstdio>
#include <numeric>

#include "fftw_laplacian.hpp"
#include "model.hpp"

namespace {

/// Returns this rank's slab of the last field.
std::vector<double> simulate() {
  FftwLaplacian fftw(kSide);
  const Model model(fftw.first_plane(), fftw.planes());
  const auto size = model.c2_dt2.size();
  std::vector<double> u(size), v(size), force(size);

  for (std::int64_t n = 0; n < kSteps; ++n) {
    const double amplitude = wavelet(n);
    fftw.apply(u, force);
    for (std::size_t i = 0; i < size; ++i) {
      const double push = amplitude * model.source[i];
      const double both = (2 * v[i] + model.c2_dt2[i] * (force[i] + push)) / (1 + model.damping[i]);
      v[i] = both - v[i];
      u[i] += v[i];
    }
  }
  return u;
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0, rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto u = simulate();
  double squares = std::inner_product(u.begin(), u.end(), u.begin(), 0.0);
  MPI_Allreduce(MPI_IN_PLACE, &squares, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::printf("norm of u: %.6f\n", std::sqrt(squares));
  MPI_Finalize();
}
