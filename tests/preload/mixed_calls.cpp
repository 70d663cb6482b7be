// Two ranks make the same all-to-all in different ways. The argument is "threads" or "counts".
#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <numeric>
#include <string_view>
#include <vector>

#include "sbx/sbx.hpp"

namespace {

constexpr int kHalf = 2048;
constexpr int kSteps = 400;

/// Each rank makes the call on another thread, as `omp single` may have it.
void by_threads([[maybe_unused]] int rank, [[maybe_unused]] std::vector<double>& u) {
#ifdef _OPENMP
  const auto advance = [&](auto /*no sources*/) {
    const std::vector<double> packed = u;
#pragma omp parallel for schedule(static, 1) num_threads(2)
    for (int thread = 0; thread < 2; ++thread) {
      if (thread == rank)
        MPI_Alltoall(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
    }
  };
  sbx::Run run(MPI_COMM_WORLD, {.steps = kSteps, .progress = nullptr});
  run.protect(sbx::Field<double>{"u", u, {2, 2, kHalf}, {{rank, 0, 0}, {1, 2, kHalf}}});
  run.solve({.advance = advance,
             .energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); }});
#else
  std::puts("it lacks OpenMP");
#endif
}

void by_counts([[maybe_unused]] int rank, [[maybe_unused]] std::vector<double>& u) {
#if MPI_VERSION >= 4
  for (int step = 0; step < kSteps; ++step) {
    const std::vector<double> packed = u;
    if (rank == 0)
      MPI_Alltoall(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
    else
      MPI_Alltoall_c(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
  }
#else
  std::puts("it lacks MPI 4");
#endif
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an error is to end the test.
int main(int argc, char** argv) {
  int threads = 0;
  int rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::vector<double> u(std::size_t{2} * kHalf);
  std::ranges::generate(u, [x = 1.0 * rank]() mutable { return std::sin(x += 0.01); });
  const std::vector<double> start = u;
  (std::string_view(argv[1]) == "threads" ? by_threads : by_counts)(rank, u);
  MPI_Finalize();
  return u == start ? 0 : 1;
}
